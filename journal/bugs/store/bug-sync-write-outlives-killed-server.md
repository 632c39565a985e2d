# A killed server's write landed on its successor's commit

- **Found by:** a model testing disk faults.
- **Symptom:** after a kill during a slow write and an immediate restart, the store was corrupt at the next start.
- **Cause:** an io_uring request outlives its process, but does not hold the directory's lock.
- **Fix:** each store file is locked through the descriptor that its requests use, and the next process waits for those locks. Log replicas
  use only blocking writes.
- **Test:** `store_opens_only_once_the_previous_process_has_released_its_files`.
- **Cost:** a start waits for those writes. A killed process of an earlier release holds no such lock, so stop it cleanly for the upgrade.
