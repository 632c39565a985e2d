# Frequent leader changes kept retention from running

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** nothing expired while the leader changed more often than a pass was due.
- **Cause:** a new leader waited a whole interval, up to 10 minutes, and a change discarded that time.
- **Fix:** a new leader starts at a tenth of the interval.
- **Test:** `new_leader_applies_the_retention_before_its_usual_interval`.
- **Cost:** about 20 more passes for each leader. With the defaults, leaders that all last under a minute still delete nothing.
