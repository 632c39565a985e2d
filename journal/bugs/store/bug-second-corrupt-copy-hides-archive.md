# A damaged old version was neither read nor repaired from the archive

- **Found by:** a model testing real processes.
- **Symptom:** one copy had dropped the version and the other had it damaged. Reads failed, and the server logged 19 repairs a second.
- **Cause:** the client kept `corrupt` over the refusal that leads to the archive. The repair took a peer's shorter history for a success.
- **Fix:** a client reads the archive when one copy is corrupt and no other answers. A report of damage has its position, and a peer whose history starts later counts as failed.
- **Test:** `version_that_the_peer_has_dropped_is_read_and_repaired_from_the_archive`.
- **Cost:** none.
