# A slow link is reported as a diverged archive

- **Found by:** a model testing the core.
- **Symptom:** A lagging follower advised a restore.
- **Cause:** A follower was current if it held the commit index of a message, however long that message had queued.
- **Fix:** Probe replies, which use the other connection, name the leader's commit index. A follower that lacks one for 900
  ms is not current.
- **Test:** `follower_behind_a_long_queue_is_not_current`.
- **Cost:** Such a follower ends its subscriptions. It needs an upgraded leader.
