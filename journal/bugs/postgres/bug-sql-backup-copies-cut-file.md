# A base backup copied a cut file

**Found by** a model testing the fixes of 0.4.0.

**Symptom.** The backup of a read node passed `pg_verifybackup` with 22,600 of 100,000 rows.

**Cause.** A backup takes lengths from `lstat`, which has no check.

**Fix.** A backup checks the length when it opens a relation file, and when a read ends early.

**Test.** `local_damage::base_backup_of_a_cut_relation_file_fails`.

**Cost.** One lookup of a length for each file.

**Open.** By reading, a backup still omits a file that was removed before it listed the directory.
