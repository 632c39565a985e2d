# A copied or rewritten sequence repeated values

**Found by** a model testing compute nodes.

**Symptom.** Duplicate ids after a crash or a move.

**Cause.** `CREATE DATABASE` and `SET LOGGED` log the page with its `log_cnt`, so up to 32 values follow without WAL. Only a stock
checkpoint saves those.

**Fix.** The transaction zeroes the count and logs the page before it commits. A primary that starts from a clean shutdown logs
each restored sequence before any read.

**Test.** `incomplete_wal::copied_maps_and_sequences_survive_a_crash` and `stream_end::move_keeps_what_the_wal_lacks`.

**Cost.** A `stat` for each new file at a commit, and a record for each sequence at a clean start.
