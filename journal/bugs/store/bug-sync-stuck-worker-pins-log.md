# Without an archive, one full or hung page server stopped every writer

- **Found by:** a model testing disk faults
- **Symptom:** The log filled, although every shard had a healthy copy.
- **Cause:** The log is trimmed behind every copy's checkpoint, and shards moved only away from silent servers.
- **Fix:** The planner drains a server whose checkpoint stands still for `rereplication_timeout` while another copy advances. It gets no
  shards while its disk stays full or hung. Trimming still waits for every copy.
- **Test:** `copy_with_a_stalled_disk_does_not_pin_a_log_without_an_archive`.
- **Cost:** The shard copies. As for a dead server, another server must have room for them.
