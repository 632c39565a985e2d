# `--accept-loss-after P` lost records before P, and saved a refused batch

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** the survivor was a crashed leader with an uncommitted batch. The command named the end of that batch, which then replaced an acknowledged record.
- **Cause:** the position was the survivor's end, whether saved or not.
- **Fix:** the command names the last position that is known to be intact. If a page server's lineage shows that the tail was replaced, it drops the tail before it asks to wipe that server ([design](../../design/log/forced-recovery.md)).
- **Test:** `rollback_of_a_majority_stops_the_log_and_its_remedies_lose_no_further_record`, `records_are_replaced_only_by_a_later_term_after_a_shared_prefix`.
- **Remaining:** without such a server the tail stays, since it may be the last copy of acknowledged records. It lies after the named position.
