# A failover lost a slot's first segment after an import by 0.1.0

Found by a model testing replication slots.

**Symptom.** Decoding failed on a removed segment.

**Cause.** A segment was restored only if the cluster had all of it.

**Fix.** The missing start is replaced by empty pages with valid headers. Physical replication still refuses that part.

**Test.** `metadata::slot_files::slot_keeps_its_wal_in_a_segment_whose_start_was_not_imported`.

**Cost.** None.
