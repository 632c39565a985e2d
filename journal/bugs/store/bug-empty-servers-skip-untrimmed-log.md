# Two emptied servers skipped a whole log, and never rebuilt the shards that they shared

- **Found by:** a model testing the core.
- **Symptom:** under `no_archive`, 6 of 16 shards stayed unreadable although no replica had trimmed its log.
- **Cause:** an empty store replays the log only while the leader's trim limit is at the log's start. The leader withdraws that limit up to 100 ms
  after the worker's first report. A worker that asked earlier copied other shards from a peer, which skips its store past the log.
- **Fix:** such a store waits until the limit is withdrawn or the log is trimmed. It copies after 5 s of neither, as under a leader of an earlier release.
- **Test:** `empty_store_copies_from_a_peer_only_if_the_leader_will_trim_the_whole_log`.
- **Cost:** a rebuild in a `no_archive` cluster that has never trimmed its log starts about 100 ms later, and at most 5 s.
