# An import refused old bytes in the padding of a WAL switch

**Found by** a model testing the import and the move.

**Symptom.** A valid backup from a read node ended `before the backup is consistent`.

**Cause.** The padding came from a recycled segment, and the cutter requires zeros.

**Fix.** The import zeroes the padding.

**Test.** `import_source::import_replays_wal_without_images_as_postgres_does`.

**Cost.** None.
