# A primary published the length of a relation's file that another program had truncated

Found by a model reading the fix of [a removed file](bug-pgfail-snapshot-omits-removed-file.md).

**Symptom.** Every later node lacked the rows past the cut, although the page servers had them.

**Cause.** A snapshot stores each file's length as the relation's size, and only the existence of files was checked.

**Fix.** The library also records its truncations in the file journal. The agent remembers the greatest length of each main fork's segment since
then. It stops instead of publishing a shorter one, and the next start restores the length.

**Test.** `metadata::local_damage::truncated_relation_file_stops_the_node_unless_postgres_truncated_it`.

**Cost.** One more `stat` of every file for each snapshot.

**Limit.** A cut that removes only pages added since the last check, at most 30 s earlier, is not detected
(`relation_file_that_loses_its_newest_pages_stops_the_node`). A line in the file journal for each extension would show it. That was not built: on a full disk,
those lines would use up the space that is reserved for removals, and a lost removal stops the node.
