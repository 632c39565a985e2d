# A statement on a shortened relation file destroyed its rows

**Found by** a model reading the fix of [a truncated file](bug-pgmeta-truncated-relation-file.md).

**Symptom.** After another program had cut a file, an `INSERT` overwrote the cut pages in the log, `VACUUM FULL` copied only what remained, and a query returned too few rows.

**Cause.** Only the agent compared lengths, at snapshots and every 30 s. The earlier fix assumed that an exact copy of every length needs shared memory of unbounded size.

**Fix.** The start writes each length to a sparse file that is indexed by file number, and the shared table of extensions now overflows into it. The library compares the length whenever
PostgreSQL reads it or extends the file. A shorter one fails the statement, and the agent stops the node.

**Test.** `metadata::local_damage::statement_on_a_cut_relation_file_fails_and_changes_nothing`.

**Cost.** A hash and an atomic load for each length that a process has checked before. Its first check, and the first after an extension, take a lock and at most three system calls. Neither was measured.

**Rejected.** Extended attributes need a system call for each check and each file at the start, and older kernels have none on tmpfs. Restoring the length in place would hide the loss of pages that only the file had.
