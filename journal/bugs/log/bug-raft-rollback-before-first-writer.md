# Disks from before the first writer ignored every report of a loss

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** all log disks returned as copies from before the first writer. The log reused positions although the page servers had the records, and `status` advised wiping those.
- **Cause:** the log recorded an election without proven disks only if it had ever had a writer. That is a fact about the older log, not about its lost continuation.
- **Fix:** every such election of a log with an entry is recorded. No problem advises erasing a diverged store any more.
- **Test:** `rollback_of_a_majority_stops_the_log_and_its_remedies_lose_no_further_record` in the simulator.
- **Same mistake:** such disks also created a second archive in an empty mount point. The witness now prevents that (`disks_from_before_the_first_writer_create_no_second_archive`).
- **Cost:** a log without a writer also waits 1 s for reports after a reboot.
