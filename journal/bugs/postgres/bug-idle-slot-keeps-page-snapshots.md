# An idle replication slot kept every page snapshot

- **Found by:** a model testing the operator's tools.
- **Symptom:** with a physical slot that did not advance, the archive held 368 MB of page snapshots for a database of 31 MB, beside 500 MB of log.
- **Cause:** retention applied the oldest pin to snapshots and log alike. A slot needs only the log.
- **Fix:** the pin `postgres-wal` keeps only log. Every other pin, such as that of the metadata snapshots, still keeps its positions restorable. The pin's name and
  format are unchanged, so a log leader of an earlier release still honors it, and keeps the snapshots too.
- **Test:** `wal_pin_keeps_the_log_but_no_superseded_snapshot`.
- **Cost:** a position that is older than `retention` is no longer restorable merely because a slot retains its WAL.
