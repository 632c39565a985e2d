# The log saved WAL that did not continue the previous batch

**Found by** a model testing the core.

**Symptom.** A direct append that began with zeroed pages was saved as padding, and one that omitted a record was saved too.
Pages then lacked those records.

**Cause.** The leader checked each batch alone.

**Fix.** `RecordFormat::split_next_batch` returns 32 bytes of state, which the leader replicates as an annotation in the batch's entry.
For WAL they hold the valid `xl_prev`, the segment size, and whether the log ends in padding or inside a large record. The annotation
names its position, so a batch from a leader of an earlier release makes it unknown, never wrong. Earlier releases ignore it.

The state is unknown for the first batch after an import, a restore or an upgrade, and possibly after a forced recovery. That batch can truly start
in padding, so its zeros are accepted, and the next record is refused if it links back into them.

**Test.** `zeroed_wal_page_without_a_segment_switch_is_refused`, `batch_that_does_not_continue_the_previous_one_is_refused` and
`large_record_is_completed_or_abandoned_before_the_next_one`.

**Cost.** About 80 bytes of log entry for each batch of WAL.
A cluster that 0.1.0 restored into such padding, and that has saved nothing since,
needs `is_imported = true` for its first batch.

**Regression.** A model testing the fix found that the log refused valid WAL if a crash had cut the first record after a segment switch. The check now takes
the position of the abandoned record (`first_record_after_a_segment_switch_can_be_abandoned`).

**Limit.** Zeros at the start of that first batch are saved (`zeroed_wal_page_is_refused_after_an_import`). Refusing them would stop a log that truly ends
in padding, and the batch cannot hold the proof, which is the next segment's first record. A fix needs the state from elsewhere: an import or a restore could
store it as a fixed setting, and after an upgrade or a forced recovery the leader would have to read back to the last record, which may be trimmed. Neither was built.
