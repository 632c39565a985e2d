# A missing segment of 0.1.0 counts as trimmed

- **Found by:** a model reading the journal and the code.
- **Symptom:** With over 32 segment files, the loss of the oldest one was silent.
- **Cause:** 0.1.0 did not record trims, and removed a file only while it had 32 spare ones. The check counted all files.
- **Fix:** It counts the spare files. This is partial: with 32 of them, a lost oldest segment cannot be told from an intact
  directory, which must open.
- **Test:** `missing_oldest_segment_of_a_long_version_1_log_is_damage`.
- **Cost:** A 0.1.0 directory that has started a segment since such a trim, without another trim, is copied from the leader
  or needs `--accept-loss-before`.

## Why no fix is possible with 32 spare files

Take a directory of 0.1.0 with 32 spare files. In one history, the replica trims its oldest segment, which removes that file and writes to no other. In the other, the file is
lost. Both leave the same bytes: 0.1.0 kept its trim position only in memory (`Consensus::trim_position`), and in no entry, snapshot, vote or mark.

Other nodes do not decide it either. Each replica trims by itself, so a peer that still has the segment may only be slower. Taking every such directory for damaged would make an
upgrade after a burst discard or refuse intact logs.

The replica answers nothing wrongly, because it reports that part as trimmed. A record is lost only if every other replica loses it too before it is archived, or, under
`no_archive`, before the page servers have stored it. The first trim after the upgrade is recorded, which ends the case.
