# A renewal moved a lease behind reclaimed history

- **Found by:** a model reading the code.
- **Symptom:** a forced recovery can move the horizon back. A renewal then moved its lease to a position that every worker had reclaimed, and reads there failed as too old.
- **Cause:** only a new lease was compared with the workers' `oldest_readable`.
- **Fix:** so is a renewal that moves its lease back. One that keeps or advances its position is not, so that a worker's report cannot end a held lease.
- **Test:** `renewal_moves_no_lease_behind_what_every_worker_has_reclaimed`.
