# A repeated restore called an expired position ready

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** `restore --no-wait` got no pin, its position expired, and a repetition succeeded. No page could be read. No release has this bug.
- **Cause:** a linked target counted as checked, but a restore is also linked without a pin.
- **Fix:** a repetition checks the source's manifests and segments unless the restore is pinned or complete.
- **Test:** `repeated_restore_without_a_pin_refuses_an_expired_position`.
