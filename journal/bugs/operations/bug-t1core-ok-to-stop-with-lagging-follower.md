# `ok-to-stop` counts a lagging follower

- **Found by:** a model testing the core.
- **Symptom:** A stop was approved while the other follower was 19 s behind, and reads failed.
- **Cause:** A follower was current if it held the commit index of a message, however long that message had queued.
- **Fix:** Probe replies, which use the other connection, name the leader's commit index. A follower that lacks one for 900
  ms is not current.
- **Test:** `follower_behind_a_long_queue_is_not_current`, `ok_to_stop_does_not_count_a_lagging_follower`.
- **Cost:** Such a follower ends its subscriptions. It needs an upgraded leader.
