# A missing segment of 0.1.0 counts as trimmed

- **Found by:** a model reading the journal and the code.
- **Symptom:** With over 32 segment files, the loss of the oldest one was silent.
- **Cause:** 0.1.0 did not record trims, and removed a file only while it had 32 spare ones. The check counted all files.
- **Fix:** A missing file is damage, however many spare files there are. The directory is then copied from a leader, opens if the archive
  covers its start, or needs `--accept-loss-before`. The archive of 0.1.0 names no owner, so the check at the start does not ask for one.
- **Test:** `missing_oldest_segment_of_a_long_version_1_log_is_damage`.
- **Cost:** An intact directory whose last trim removed a file takes one of those three paths too. Only under `no_archive` does that need the operator.
- **First attempt:** counting the spare files, and taking the file for trimmed with 32 of them. That left the loss silent in this case.

## Why the directory cannot decide it

Take a directory of 0.1.0 with 32 spare files. In one history, the replica trims its oldest segment, which removes that file and writes to no other. In the other, the file is
lost. Both leave the same bytes: 0.1.0 kept its trim position only in memory (`Consensus::trim_position`), and in no entry, snapshot, vote or mark.

Each replica trims by itself, so a peer that still has the segment may only be slower.
