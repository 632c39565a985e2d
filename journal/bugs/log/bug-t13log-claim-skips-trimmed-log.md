# A claim by a log that was trimmed past the archive's end compared nothing

- **Found by:** a model testing the log.
- **Symptom:** a copy got its own archive, saved 300 MiB and trimmed its log. Its URL was then set to the running original's archive, which held another record. `archive claim` succeeded
  and fenced the original, and the copy never served, in 3 of 3 runs. The archive kept the original's record. The original's own claim was refused while the copy ran, and
  asked for `--accept-loss-after` once the copy was stopped. That last step was not run.
- **Cause:** `ClaimingLog::compare_with_archive` in `surgepage/src/commands/claiming_log.rs` skips the segments up to `trimmed`. It does not refuse `trimmed > archived`,
  which `OwnedArchive::open` later refuses as `LostLog`.
- **Fix:** [`archive claim` no longer exists](../../design/log/replica-addresses.md).
- **Test:** `copy_at_other_addresses_serves_nothing_with_any_archive` in the simulator.
