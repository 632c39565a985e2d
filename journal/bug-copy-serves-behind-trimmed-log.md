# Open: a copy begins to serve with a checkpoint behind the trimmed log

- **Found by:** the simulator, at seed 24. It has not been tried on real processes.
- **Symptom:** under `no_archive`, a worker lost all its shards, got some back 0.3 s later, and became a serving copy while its checkpoint
  was behind the trim position.
- **Cause:** the log is kept only for serving workers, and nothing compares a loaded worker's checkpoint with the trim position.
- **Fix:** none yet. One attempt failed: counting a worker as loaded only once its checkpoint had reached the leader's `trim_limit` left the
  seed failing, for a reason that was not traced. The trim position may advance before the new map commits; keeping the log for loading
  workers too is untried.
- **Test:** `returning_copy_serves_only_once_its_checkpoint_is_inside_the_log`, which is expected to fail. Any change of the simulated
  message order can move the case to another seed, so a passing seed 24 alone proves no fix.
- **Cost:** none.
