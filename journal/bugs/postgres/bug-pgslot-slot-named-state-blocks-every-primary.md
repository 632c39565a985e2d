# A slot named `state` blocked every later primary

Found by a model testing replication slots.

**Symptom.** Every start and promotion refused the archived slot.

**Cause.** The slot's directory was taken for a state file, because its path ends in `/state`.

**Fix.** One function recognizes a state file by its whole path.

**Test.** `metadata::slot_files::slot_named_state_passes_to_the_next_primary`.

**Cost.** None.
