# Branch commands failed once the parent had a new archive

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** `branch delete` and a repeated `branch detach` always exited with 1. No release has this bug.
- **Cause:** the release of the pin tolerated a missing source, but not a replaced one.
- **Fix:** both give a warning. The tombstone stays, in case the right archive is only unmounted.
- **Test:** `branch_commands_succeed_once_the_parent_has_another_archive`.
