# A sequence repeated values after an aborted `ALTER SEQUENCE`

**Found by** a model reading the repair of a stock server's sequences.

**Symptom.** After `end-stream --accept-loss`, a sequence that a prepared transaction had made logged moved backwards.

**Cause.** The repair matched an uncommitted row of `pg_class` with any uncommitted row of `pg_sequence`, here one with `increment -1`.

**Fix.** It ignores the options of aborted transactions, and uses the committed ones for any file that a committed row names.

**Test.** `stream_end::repair_of_a_prepared_sequence_ignores_an_aborted_alter_sequence`.

**Cost.** None.

**Limit.** An `ALTER SEQUENCE` that a crash of the stock server interrupted has no abort record. Its options can still be taken for those of a later
transaction that rewrites the sequence and is prepared at the takeover.
