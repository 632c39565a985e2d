# A primary published the length of a relation's file that another program had truncated

Found by a model reading the fix of [a removed file](bug-pgfail-snapshot-omits-removed-file.md).

**Symptom.** Every later node lacked the rows past the cut, although the page servers had them.

**Cause.** A snapshot stores each file's length as the relation's size, and only the existence of files was checked.

**Fix.** The library also records its truncations in the file journal. The agent remembers the greatest length of each main fork's segment since
then. It stops instead of publishing a shorter one, and the next start restores the length.

**Test.** `metadata::local_damage::truncated_relation_file_stops_the_node_unless_postgres_truncated_it`.

**Cost.** One more `stat` of every file for each snapshot.

**Limit.** A cut that removes only pages added since the last check, at most 30 s earlier, is not detected
(`relation_file_that_loses_its_newest_pages_stops_the_node`). Nor is a cut after which the file regains its length, or is rewritten, before the next check.

**Failed attempt.** The library wrote a line to the file journal for each extension, and the agent expected that length. The test then passed, but the loss remained
whenever a statement preceded the check. After a cut to one page, an `INSERT` overwrote the cut pages in the log, and `VACUUM FULL` copied only what remained.
Both left 226 of 1,000 rows without stopping the node. The lines would also use up the space that a full disk reserves for removals, so the change was dropped.

No check by the agent can come before such a statement. The library would have to compare every length that PostgreSQL reads with an exact copy in shared memory,
whose size is fixed, whereas the number of files is not. A stock server loses the same rows.
