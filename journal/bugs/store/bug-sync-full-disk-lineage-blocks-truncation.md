# On a full disk, a change of leader blocked the truncation that would free it

- **Found by:** a model testing disk faults
- **Symptom:** The truncation was saved, but no page server received it.
- **Cause:** A worker rewrites its lineage file before it indexes a new leader's log, and only refused writes of the store released its
  reserve.
- **Fix:** A failed write of that file releases the reserve too, as does indexing a truncation while replay is stopped.
- **Test:** `truncation_frees_a_full_disk_after_a_leader_change`.
- **Cost:** None.
