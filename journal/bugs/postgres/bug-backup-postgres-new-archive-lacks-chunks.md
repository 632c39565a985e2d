# A new archive lacked the chunks of files from 64 KiB to 1 MiB

Found by a model testing backups.

**Symptom.** `archive range` printed a range, but a restore and a start in an empty directory failed on a missing chunk.

**Cause.** Only files above 1 MiB were checked for lost chunks before their chunks were reused.

**Fix.** Each snapshot checks every user file and slot file, and a new archive gets the state's chunks from the local copy. A snapshot is
not published if the archive was replaced during its upload.

**Test.** `metadata::new_archive::running_nodes_fill_and_use_the_replacement_of_a_lost_archive`.

**Cost.** Up to two more listings for each snapshot.
