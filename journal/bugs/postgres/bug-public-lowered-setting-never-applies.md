# A lowered `max_connections` never applied with `--role auto`

- **Found by:** a model that compared public reports of other systems.
- **Symptom:** Restarts and switchovers kept the old value.
- **Cause:** A read node raises the setting to the primary's value, and its promotion keeps that.
- **Fix:** After a clean shutdown of the primary, a successor with a raised setting starts again as the primary. A failover still promotes it, which is faster.
- **Test:** `switchover_applies_a_lowered_setting`.
- **Cost:** Such a switchover closes the successor's sessions.
