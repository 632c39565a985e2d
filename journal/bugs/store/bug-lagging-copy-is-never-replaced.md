# A copy that stayed behind the log was never replaced

- **Found by:** a model tracing [failed reads behind a congested link](../../design/control/receive-lag.md#the-remaining-failures).
- **Symptom:** a server with a congested link or a very slow disk fell further behind for as long as the fault lasted. When the other copy failed, so did reads of new positions.
- **Cause:** it kept reporting, and placement replaced only silent servers and, without an archive, those that stored nothing.
- **Fix:** the leader [drains it](../../design/control/slow-nodes.md#a-copy-that-stays-behind) after `rereplication_timeout`, and `status` shows `lagging_server`.
- **Limit:** the shards have one current copy until they have moved.
- **Test:** `copy_that_stays_behind_the_log_is_replaced_before_the_other_fails`, `server_that_stays_behind_is_drained_and_gets_no_shard_back` and
  `neither_a_server_that_catches_up_nor_an_overload_starts_a_drain`.
- **Cost:** the cluster has one server less for an hour, and its shards are copied twice.
