# A hung directory archive filled the snapshot thread's blocking pool

- **Found by:** a model tester, before the change that caused it was released.
- **Symptom:** after a mount had hung for over 60 s and was replaced with `umount -l`, snapshots did not resume until the page server restarted.
- **Cause:** each poll of the archive's identity left a blocked thread behind, and a background thread's pool has four.
- **Fix:** that poll runs on the main thread's runtime, as it did before.
- **Test:** none in the repository. The tester's script needs a mount that hangs, and 95 s.
