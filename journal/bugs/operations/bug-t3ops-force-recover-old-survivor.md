# A forced recovery named no remedy for a survivor of an earlier release

- **Found by:** a model testing the operator's tools.
- **Symptom:** `a log replica has no method "compute_log_checksum"`.
- **Cause:** the command compares the survivor's uncommitted log with the archive, and earlier releases give out only committed entries.
- **Fix:** the error says to restart the survivor with this release. The refusal stays, because without the comparison two histories could share the archive.
