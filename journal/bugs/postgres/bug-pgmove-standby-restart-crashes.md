# A stock standby of a compute primary could not restart

**Found by** a model testing the import and the move.

**Symptom.** Its startup process died with signal 11 after a `REINDEX` of a BRIN index.

**Cause.** Nodes turned `full_page_writes` off, and BRIN's redo does not handle a dropped file without an image.

**Fix.** The setting keeps PostgreSQL's default.

**Test.** `backup::stock_servers_replay_the_wal_of_a_rebuilt_brin_index`.

**Cost.** Up to 8 KiB of log for each page that changes in each checkpoint interval, which is 30 s by default.
pgbench at scale 10 and 200 transactions a second, for 60 s, wrote 10,184 bytes a transaction instead of 549.
