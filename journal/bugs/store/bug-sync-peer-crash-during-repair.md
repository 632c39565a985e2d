# A peer's crash during a repair destroyed the survivor's history

- **Found by:** a model testing disk faults.
- **Symptom:** two undamaged, leased versions were corrupt on the only running copy.
- **Cause:** the [same deletion](bug-store-repair-discards-intact-history.md).
- **Fix:** that entry's.
- **Test:** `interrupted_repair_keeps_the_older_history`.
- **Cost:** that entry's.
