# `--failover-after 500ms` replaced a healthy, idle primary without a role

- **Found by:** a model that tested failover.
- **Symptom:** The primary was fenced within a minute, without a fault.
- **Cause:** It slept for 500 ms between its reports.
- **Fix:** Every holder of a session reports each 100 ms.
- **Test:** `healthy_primary_stays_when_idle_and_under_load`.
