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

## The newest pages, in 0.3.0

The limit above had two halves. A cut that no statement follows is now detected, whatever its pages' age. The other half is outside the fault model.

| Option | Assessment |
|---|---|
| Publish at least the highest block in the shipped WAL | Not built. It parses every record's block references on the commit path. A bulk load logs a page before it extends the file, so a shorter file proves no damage, and the primary would go on answering from the cut file. |
| A journal line for each extension | The failed attempt above. |
| The length in an extended attribute | Not built. It costs a system call for each extension, and older kernels have none on tmpfs. |
| A table in shared memory that overflows into the journal | Chosen. |

The table has 256 entries, indexed by the segment's hash. An extension updates its entry under one lock. A line is written only if another file needs the entry,
and for each used entry before a checkpoint ends. A truncation or removal clears the entry first, so no length follows it in the journal. The agent
publishes a snapshot only after that checkpoint's line, and recovery from the snapshot replays all later extensions.

**Test.** `relation_file_that_loses_its_newest_pages_stops_the_node` covers an insertion, a rewrite, and an entry that 2,000 other tables displace. Without the fix, its
first case leaves 226 of 1,000 rows.

**Cost.** One lightweight lock for each extension, and a journal line if two growing files share an entry. Neither was measured.

The other half was [fixed later](bug-cut-relation-file-is-used.md).
