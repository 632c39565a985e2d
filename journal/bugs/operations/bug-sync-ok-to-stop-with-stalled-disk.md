# `ok-to-stop` counted a node that had stopped storing the log

- **Found by:** a model testing disk faults. A model testing the core found the same with a slow follower of the log.
- **Symptom:** It approved the stop of a server whose peer had a hung disk, and reads then failed.
- **Cause:** It trusted `is_in_sync` and `is_current`, and compared no position.
- **Fix:** A remaining node counts only if it stores the leader's saved position within 3 s. A worker with a full disk does not count.
- **Test:** `ok_to_stop_does_not_count_a_copy_with_a_stalled_disk`. Only a script covers the slow follower.
- **Cost:** The command takes up to 3 s longer. A hung disk that has had nothing to store is not detected.
