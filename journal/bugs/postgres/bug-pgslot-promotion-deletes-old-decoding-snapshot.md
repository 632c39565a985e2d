# A restartpoint during a promotion made a slot skip commits

Found by a model testing replication slots.

**Symptom.** The slot returned 1 of 301 rows.

**Cause.** A read node protected a decoding snapshot only if it was modified in the last 24 hours.

**Fix.** It protects all of them while a promotion is pending.

**Test.** `metadata::slot_files::restartpoint_during_a_promotion_keeps_old_decoding_snapshots`.

**Cost.** None.
