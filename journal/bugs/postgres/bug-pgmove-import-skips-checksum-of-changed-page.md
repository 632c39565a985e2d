# An import gave a damaged page a valid checksum

**Found by** a model testing the import and the move.

**Symptom.** A row read `amount 9000` for `amount 1000`.

**Cause.** Pages that the backup's WAL changed were not verified.

**Fix.** Each is verified, and its failure counts unless an image or a truncation replaces it. A page without a header must be all
zeros.

**Test.** `import_source::import_replays_wal_without_images_as_postgres_does`.

**Cost.** None.
