# A repair adopts a peer's log start

- **Found by:** a model testing the core.
- **Symptom:** One damaged byte made a replica treat 147 MB of needed log as trimmed.
- **Cause:** Any peer's reply that the entry was trimmed was believed.
- **Fix:** Beside the check of the peer's epoch, the start must be within the replica's own trim limit.
- **Test:** `repair_does_not_adopt_the_start_of_a_peer_that_has_lost_log`.
- **Cost:** Such damage is reported until the trim limit passes it.
