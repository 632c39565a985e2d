# A repeated PostgreSQL `restore` succeeded without the metadata

Found by a model testing branches and restores on real processes.

**Symptom.** The nodes had started after an interrupted upload, and no primary could ever start.

**Cause.** The upload was skipped once a replica owned the archive.

**Fix.** It is skipped only if the target also has a snapshot. Linking only after the upload was built first. It was dropped because it cannot repair a target that 0.3.0 has left in this state, and no primary can write before the snapshot exists in either order.

**Test.** `metadata::repeated_restore`.
