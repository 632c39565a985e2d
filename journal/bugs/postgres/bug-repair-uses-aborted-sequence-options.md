# A sequence repeated values after an aborted `ALTER SEQUENCE`

**Found by** a model reading the repair of a stock server's sequences.

**Symptom.** After `end-stream --accept-loss`, a sequence that a prepared transaction had made logged moved backwards.

**Cause.** The repair matched an uncommitted row of `pg_class` with any uncommitted row of `pg_sequence`, here one with `increment -1`.

**Fix.** It ignores the options of aborted transactions, and uses the committed ones for any file that a committed row names.
A transaction that a crash interrupted has no abort record, so uncommitted options count only if their transaction's update of `pg_class` led to the file's row.
Options that one of those transactions has replaced do not count. A model testing the first fix found that case.
A model testing the second found that `OWNED BY` in a savepoint updates `pg_sequence` but not `pg_class`, so the row that it replaced still counted.
The repair now follows the updates of both catalogs, from every row of `pg_class` that names the file and is not aborted.

**Test.** `stream_end::repair_of_a_prepared_sequence_ignores_an_aborted_alter_sequence`,
`repair_of_a_prepared_sequence_ignores_an_alter_sequence_that_a_crash_interrupted` and
`repair_of_a_prepared_sequence_ignores_options_that_a_savepoint_replaced`.

**Cost.** None.
