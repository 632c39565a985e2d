# A copy began to serve with a checkpoint behind the trimmed log

- **Found by:** the simulator, at seed 24. A model testing the core then showed it on real processes, where a server that returned
  147 MB behind the log replaced the live copies, and one lost disk lost shards.
- **Symptom:** under `no_archive`, a worker lost all its shards, got some back 0.3 s later, and became a serving copy while its checkpoint
  was behind the trim position. After a crash it could not have caught up, so its shards had only one durable copy.
- **Cause:** the log is kept only for serving workers, and nothing compared a loaded worker's checkpoint with the trim position.
- **Fix:** the leader keeps the highest trim position that it has announced, starting from the log's end at its election. Without an archive,
  a worker counts as loaded only once its checkpoint has reached that position (`Replica::get_min_checkpoint`).
- **Failed attempt:** a comparison with the leader's current `trim_limit`. That is 0 while any copy loads, although replicas may still act on an earlier value.
- **Test:** seed 24 of `seeds_keep_every_promise_and_reach_the_rare_paths`, and `loading_copy_must_checkpoint_past_every_earlier_trim_position`,
  which does not depend on the order of simulated messages.
- **Cost:** under `no_archive`, a move can take one more checkpoint, about 250 ms.
