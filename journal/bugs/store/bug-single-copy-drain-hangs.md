# Without an archive, a lost only copy was never replaced

- **Found by:** a model testing the core
- **Symptom:** With `copies = 1`, `servers drain` of a lost server never ended, although the log was complete.
- **Cause:** The planner started no repair once every copy had failed. Before that, it could choose a server that has shards, which cannot
  replay the log from its start.
- **Fix:** While the log is complete, such shards go to servers without shards. An empty worker replays the log instead of copying from
  peers while any shard is unavailable.
- **Test:** `new_server_replays_the_log_for_a_lost_only_copy`.
- **Cost:** The replacement must be a new server, or the lost id on an empty directory.
