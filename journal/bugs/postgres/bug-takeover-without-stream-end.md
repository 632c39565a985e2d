# Sequences repeated values and BRIN indexes missed rows after `--accept-loss`

**Found by** a model reviewing an earlier fix.

**Symptom.** After a streamed `CREATE DATABASE` or `SET LOGGED`, a primary that followed `end-stream --accept-loss` or a restore gave out used ids.
Once a copied table had grown past 1,360 ranges, its BRIN index missed rows.

**Cause.** A copied sequence is logged with its `log_cnt`, so that many values follow without WAL. A copied range map is logged as empty. Its summaries
remain and insertions do not update them, but the next extension of the map moves them and puts them back in use.

**Fix.** A node that starts from a stock server's snapshot repairs both at the end of recovery (`takeover_repair.rs`). It finds the relations in each
`pg_class`. A sequence advances by `log_cnt` times its increment, and each summary that the map does not name is removed. The pages stay local until they are logged,
and no snapshot is published before that, so a crash repeats the repair.

Rebuilding the map from the summaries was rejected: nothing shows that an earlier primary has not left them outdated. A list from the replayed WAL was too,
because a node can start from the snapshot of a stream's end.

**Test.** `move_by_promotion_keeps_what_the_wal_lacks`, `repair_after_the_end_of_a_stream_survives_a_crash` and the two tests `restore_inside_a_*`.
The first used to count the map's entries, and now checks a query's rows after the map has grown.

**Cost.** That takeover reads every `pg_class` and sequence from the page servers. A repaired sequence has a gap, and a repaired index filters nothing until a `VACUUM`.
