# A rebuild copied each truncation once for every shard

- **Found by:** a model testing unusual input.
- **Symptom:** 115 KB of truncations took a rebuild to 1,946 MiB, and `export` to 1,209 MiB.
- **Cause:** the spill appended a truncation to every shard's buffer, and flushed only between batches. Its list of runs, and a chunk
  index's truncations, also grew with the log.
- **Fix:** the spill stores truncations once, and each record counts those before it. It flushes inside a batch, and links its runs on disk.
  A chunk with over 32,768 truncations is neither sorted by shard nor read that way.
- **Test:** `rebuild_from_the_archive_stores_each_truncation_once`.
- **Cost:** a rebuild reads whole segments for such a chunk. Each shard with pages still reads all truncations.
