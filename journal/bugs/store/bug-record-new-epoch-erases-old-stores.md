# Page servers followed another log's shard map, and deleted pages

- **Found by:** a model checking a record of requests.
- **Symptom:** two intact servers lost half of their pages under a new log, and then ignored the right log's map as older.
- **Cause:** a map was compared only by version.
- **Fix:** a map of another epoch is stored and followed only if that log's lineage includes the epoch of every store. The witness also
  keeps such a log from starting.
- **Test:** `page_server_does_not_follow_the_shard_map_of_another_log`.
- **Cost:** `get_lineage` is open to the reader role, which already got the lineage with each subscription.
