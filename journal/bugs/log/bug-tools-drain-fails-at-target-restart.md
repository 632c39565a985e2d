# `servers drain` failed with a false diagnosis when a target restarted

- **Found by:** a model testing the operator's tools.
- **Symptom:** exit status 1, with the advice to correct a right address.
- **Cause:** a server counted as running at another address if three probes had failed and its last report was under 3 s old, as after a kill or a restart.
- **Fix:** a failed probe counts for that only if a report follows it.
- **Test:** `server_is_misaddressed_only_if_it_reports_between_failed_probes`.
- **Cost:** none.
