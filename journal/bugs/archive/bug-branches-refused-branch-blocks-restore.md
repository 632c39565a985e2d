# A refused branch kept a restore from its target

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** after `branch create` had failed on a read-only source, `restore` refused the same target. No release has this bug.
- **Cause:** the identity now precedes the pin, and only `branch create` replaced a branch that was never linked.
- **Fix:** `restore` replaces it too.
- **Test:** `restore_replaces_a_branch_only_if_it_was_never_linked`.
