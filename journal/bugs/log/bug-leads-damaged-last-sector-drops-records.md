# Damage in a log's last block passed for a torn write

- **Found by:** a model auditing the fault model.
- **Symptom:** after a power loss, two damaged and two lagging replicas of five elected a leader that lacked acknowledged records.
- **Cause:** the record of the synced index was in the same block as the last entries.
- **Fix:** that record is in the next block, so it survives one damaged block. Another is in the segment's last block. It is written after a sync's replies, at most every 20 ms and when the log becomes idle, and survives a damaged tail of any length.
- **Test:** `damaged_last_block_is_reported_if_it_loses_more_than_the_last_write`, `damaged_tail_of_any_length_is_reported_once_the_sync_is_recorded`, `torn_write_is_no_damage`.
- **Cost:** each write is up to 4 KiB longer, and a busy replica makes 50 more writes of 4 KiB a second, without a sync. Their effect on latency was not measured. Every release reads these segments.
- **Remaining case:** the last write before a power loss, or with several damaged blocks those of the last 20 ms. A recycled segment has arbitrary old bytes, so a damaged sector of the last
  write cannot be told from one that the write did not reach. Only a second sync before each reply, or zeroing every segment, would show it. Taking every torn write for damage would stop the
  log after an ordinary power loss. `damaged_last_write_is_reported` shows the case, and is expected to fail.
