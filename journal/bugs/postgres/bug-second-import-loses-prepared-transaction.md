# An imported backup lost a transaction that was prepared during the backup

**Found by** a model testing the import.

**Symptom.** The first primary did not list the transaction. A stock server from the same backup does the same.

**Cause.** That of [a primary's snapshot](bug-pgauto-prepared-transaction-lost.md): a checkpoint during the backup wrote the file.

**Fix.** The same.

**Test.** `recovery::import_keeps_a_transaction_that_was_prepared_during_the_backup`.

**Cost.** None.
