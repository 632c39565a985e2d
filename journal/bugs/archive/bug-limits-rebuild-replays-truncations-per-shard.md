# A rebuild decoded every truncation once for each shard

- **Found by:** a model testing the limits on real processes.
- **Symptom:** With 600,000 dropped files and 4,096 shards, a rebuild from 32 MB of log took minutes.
- **Cause:** Each shard read the spill's whole stream of truncations.
- **Fix:** A second temporary file has the truncations in buckets by their file's hash. A shard reads the buckets of its own files, unless reading
  everything is as fast. An index in memory was rejected, since 1 GB of log can hold 19 million truncations.
- **Test:** `shard_reads_only_the_truncations_of_its_files`.
- **Cost:** With over 127 truncations, one more pass over them and over each shard's records.
