# One file of root stopped snapshots, and a clean shutdown lost unlogged tables

Found by a model testing the fix of [a root agent's race](bug-pgmeta-root-agent-link-race.md), which caused it under a root agent.

**Symptom.** After root ran `cp global/pg_control global/pg_control.bak`, the primary published no snapshot. After SIGTERM it exited with status 1,
and the next primary's unlogged tables were empty.

**Cause.** A snapshot reads every file in PostgreSQL's directories with the account's rights. Only a start and a promotion gave the account root's files,
and a shutdown retried only errors of the archive.

**Fix.** After a denied access, a snapshot or a save of the slots transfers the ownership and retries. If the file stays unreadable, as under an agent
other than root, a shutdown names it and waits until it is readable or removed.

**Test.** `metadata::root_agent`: `file_of_root_among_the_database_files_stops_no_snapshot` and `shutdown_waits_until_an_unreadable_file_is_removed`.

**Cost.** Each such retry walks the node's directory, and gives the account all of root's files there, as a start does.

Rejected: skipping an unreadable file. It may be one that the next node needs.
