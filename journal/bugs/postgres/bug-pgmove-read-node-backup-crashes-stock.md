# A backup from a read node could not start

**Found by** a model testing the import and the move.

**Symptom.** It verified, and its startup process died with signal 11.

**Cause.** [WAL without images](bug-pgmove-standby-restart-crashes.md), for which the library lifted PostgreSQL's refusal.

**Fix.** That refusal is back. A primary that starts with the setting off logs that, which PostgreSQL does only at a reload.

**Test.** `backup::read_node_refuses_a_backup_without_full_page_writes`, and that bug's test.

**Cost.** No backups from read nodes with `full_page_writes = off`.
