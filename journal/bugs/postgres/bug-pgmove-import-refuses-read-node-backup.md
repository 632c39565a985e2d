# An import refused WAL for a dropped table

**Found by** a model testing the import and the move.

**Symptom.** `invalid change to the uninitialized block` for a valid backup.

**Cause.** A record without an image failed at once if its file was dropped over 128 MiB later.

**Fix.** As in PostgreSQL, the failure counts only if the page still exists at the end.

**Test.** `import_source::import_replays_wal_without_images_as_postgres_does`.

**Cost.** None.
