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

**The stream.** It saved a zeroed first page after an import that ended at a page boundary, because it assumed padding there as the log does. It already reads
the log's last records to compare them with the primary's, and now takes that state from them (`stream_refuses_a_zeroed_first_page_after_an_import`).

**Later fix.** The log still saved zeros that another writer put at the start of that first batch. It now refuses them, unless the writer has called `declare_log_tail`
(`zeroed_wal_page_is_refused_after_an_import`). The stream declares padding from the log's last records, and a primary if its recovery ended after the log's end.
The request stores the existing annotation, so it survives an election and needs no new entry. A parameter of `open_writer` could not carry it: the writer learns the log's end from that reply.

**Failed attempt.** The log was changed to accept those zeros only together with the next record, whose `xl_prev` proves that they replace nothing. It then refused valid
batches of padding in `cuts_valid_batches_from_any_chunks_and_resumes_after_each`. Writers cannot avoid those: padding can have 1 GiB, and a batch 20 MiB.

No check of the batch can succeed, since the same bytes at the same position are valid after a segment switch. The state must come from elsewhere. An import or a
restore could store it as a fixed setting, which earlier releases would refuse as an unknown key. After an upgrade or a forced recovery, the last record may be trimmed.
That setting was not built.
