# A relation file that vanished locally was lost for every later node

Found by a model testing the failures of compute nodes.

**Symptom.** The next primary could not open the table.

**Cause.** A snapshot took the local listing for the list of the database's files.

**Fix.** The library appends each file that PostgreSQL creates or removes to a journal, from which the agent knows the expected files. If
one is missing, or PostgreSQL has had to create it again, the node publishes nothing more and stops. This covers commit status, slots and
empty directories too. A promotion checks before it fences.

**Test.** `metadata::local_damage::removed_database_file_stops_the_node_and_the_next_one_has_it`.

**Cost.** One append for each created or removed file, and one `stat` of each file every 30 s.
If a full disk loses the line of a removal, the node stops needlessly.
