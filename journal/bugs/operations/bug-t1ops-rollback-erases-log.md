# A rollback to 0.1.0 erases saved log

- **Found by:** a model testing the operator's tools.
- **Symptom:** 0.1.0 recycled the segments whose compact shard map it could not decode.
- **Cause:** The format changed without a new version, and an undecodable snapshot counted as torn.
- **Fix:** A replica raises its directory to version 2 before its first write. An intact snapshot that does not decode is
  refused.
- **Test:** `intact_snapshot_of_another_format_is_refused`, and the test in `log_service/version_1.rs`.
- **Cost:** A log replica cannot be downgraded.
