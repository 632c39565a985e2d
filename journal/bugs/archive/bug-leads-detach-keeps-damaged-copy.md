# `branch detach` cut off an intact parent before it verified the copy

Found by a model testing branches and restores on real processes.

**Symptom.** One damaged pack made reads fail, and no repetition copied it again.

**Cause.** `import-complete` was written before the verification, and readers use a snapshot as soon as it has a manifest.

**Fix.** Each pack and manifest is read back at its upload. The command verifies all snapshots again before `import-complete`, and replaces damaged ones while the parent still has their pages.

**Test.** `branch_faults::copy_that_the_store_damages_replaces_no_source`.

**Cost.** A detachment reads its copy twice.
