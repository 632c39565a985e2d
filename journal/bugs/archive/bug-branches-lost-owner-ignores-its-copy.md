# A lost owner was not replaced by its copy

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** without the newest object under `owners/`, `restore` used PostgreSQL's settings from before a forced recovery.
- **Cause:** the copy was read only after damage, so the previous generation counted as the newest.
- **Fix:** a listed copy of a later generation counts, and the owner is written again. Reading the copy after each absent owner was rejected, since every lookup ends with one.
- **Test:** `copy_replaces_a_lost_owner`.
