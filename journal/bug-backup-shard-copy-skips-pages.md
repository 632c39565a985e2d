# A shard copy omitted pages after its source was rebuilt

- **Found by:** a model testing backups.
- **Symptom:** a new copy served 2,304 of 6,400 pages as unwritten.
- **Cause:** the [same cursor](bug-backup-snapshot-skips-pages-after-move.md), sent over a new connection.
- **Fix:** that entry's. A source of an earlier release still has the old cursors. A copy from it is complete unless the source reloads the
  shard during both passes.
- **Test:** that entry's first, `stripe_index_from_an_earlier_release_restarts_the_list` and `second_pass_returns_only_the_skipped_pages`.
- **Cost:** one more request for each 128 stripes.
