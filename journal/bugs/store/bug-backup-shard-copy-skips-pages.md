# A shard copy omitted pages after its source was rebuilt

- **Found by:** a model testing backups.
- **Symptom:** a new copy served 2,304 of 6,400 pages as unwritten.
- **Cause:** the [same cursor](../archive/bug-backup-snapshot-skips-pages-after-move.md), sent over a new connection.
- **Fix:** that entry's. A source of an earlier release still has the old cursors. Two passes over it missed pages if it reloaded the shard during both.
- **Second fix:** such a source's list is requested whole on one connection, which a restart ends. It is repeated if the source's shard map has
  changed meanwhile, as it does in a move. A source that falls behind the trimmed log and is rebuilt without a restart is still covered only by the
  second pass; that would have to happen twice between back-to-back requests.
- **Test:** that entry's first, `stripe_index_from_an_earlier_release_restarts_the_list` and `second_pass_returns_only_the_skipped_pages`.
  `list_is_complete_however_often_the_source_reloads_the_shard` uses a scripted source.
- **Cost:** one more request for each 128 stripes.
