# An archive at a new URL never got the PostgreSQL database

Found by a model testing the failures of compute nodes.

**Symptom.** After the runbook for a new URL, `archive range` printed no range and no primary started.

**Cause.** A running primary kept writing to the archive that it had opened at its start.

**Fix.** Every node reads its configuration file each second, and moves to a new archive once the log replicas use it. The primary then
publishes its WAL, state and a snapshot there. A node whose archive is not that of the replicas cannot take over.

**Test.** `metadata::new_archive::running_nodes_follow_a_new_url_and_one_with_the_old_url_cannot_take_over`.

**Cost.** One archive read a second on each node. See [the lost archive](bug-pgfail-lost-archive-loses-database.md).
