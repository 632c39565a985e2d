# An unlogged `bloom` index was unusable after a crash or a promotion

**Found by** a model reading PostgreSQL's source.

**Symptom.** On the next primary, an insertion into the table failed with `could not read blocks 0..0` until `REINDEX`.

**Cause.** `bloom` writes its init fork through generic WAL, which logs nothing for an unlogged relation. Only a later snapshot had the page, and no read node that was already running.

**Fix.** A transaction that has created an init fork of one page logs that page before it commits, if the page has no LSN.
A model testing the fix found that it missed a concurrent build, which creates the main fork in an earlier transaction.

**Test.** `unlogged_indexes::unlogged_bloom_index_survives_a_crash_and_a_promotion`.

**Cost.** One buffer read for each such init fork.

**Limit.** A streamed server logs no such page. Its index needs the files of `end-stream`, or else `REINDEX`, as on a stock standby.
