# pg_xact_status reported a lost transaction as committed

**Found by** a model testing failovers as an application.

**Symptom.** A client read its id, lost its connection in `COMMIT`, and asked the successor. It got `committed`, without its row.

**Cause.** No saved record had the id, so the successor assigned it to another transaction. Stock PostgreSQL has the same code.

**Fix.** In a transaction block, a statement that calls `pg_current_xact_id`, `txid_current` or their `_if_assigned` forms saves a `NOOP` record with the id before it ends.

**Test.** `reserved_values::lost_transaction_is_not_reported_as_committed`.

**Cost.** One more round trip to the log in such a transaction.

**Rejected.** Skipping some ids at each takeover costs no round trip, but nothing bounds how many ids are unsaved.
