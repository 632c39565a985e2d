# A prepared transaction whose file failed its CRC was dropped

Found by a model testing PostgreSQL.

**Symptom.** After one flipped bit in `pg_twophase`, an import succeeded or a primary published its snapshot. `COMMIT PREPARED` then found no transaction.

**Cause.** A snapshot omitted such a file, on the assumption that a later checkpoint was still writing it.

**Fix.** An import omits it only if the backup's WAL has its `PREPARE TRANSACTION`, and otherwise refuses, as does `end-stream`. A primary takes
the file from its previous snapshot. Without one, it publishes nothing until the file is valid, so later nodes find the transaction in the WAL.

**Test.** `metadata::local_damage::damaged_prepared_transaction_is_refused_by_an_import_and_outlasts_a_primary`.

**Cost.** A snapshot that overlaps the write of such a file is repeated after 1 s.
