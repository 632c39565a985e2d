# A drained server answered with another log's file sizes

- **Found by:** a model testing the core.
- **Symptom:** a spare server that joined a new log gave size 400 for a file that this log never wrote.
- **Cause:** a store without shards joins any log, but cleared its sizes only from its old received position on.
- **Fix:** it removes every size before it loads shards.
- **Test:** `emptied_store_keeps_no_file_size_of_its_previous_log`.
- **Cost:** none.
- **Second guard:** such a server also refuses the other log's shard map, until it is restarted on an empty directory. The test is
  `drained_page_server_does_not_follow_the_shard_map_of_another_log`.
