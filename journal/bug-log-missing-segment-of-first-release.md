# A missing segment of 0.1.0 counts as trimmed

- **Found by:** a model reading the journal and the code.
- **Symptom:** With over 32 segment files, the loss of the oldest one was silent.
- **Cause:** 0.1.0 did not record trims, and removed a file only while it had 32 spare ones. The check counted all files.
- **Fix:** It counts the spare files. This is partial: with 32 of them, a lost oldest segment cannot be told from an intact
  directory, which must open.
- **Test:** `missing_oldest_segment_of_a_long_version_1_log_is_damage`.
- **Cost:** A 0.1.0 directory that has started a segment since such a trim, without another trim, is copied from the leader
  or needs `--accept-loss-before`.
