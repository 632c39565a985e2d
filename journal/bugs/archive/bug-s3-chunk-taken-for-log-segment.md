# A PostgreSQL cluster did not start on SeaweedFS

- **Found by:** a model testing PostgreSQL.
- **Symptom:** every replica reported `archive_diverged` at a random position.
- **Cause:** a listing's offset lay outside its directory, so the server listed other objects, and a metadata chunk's name parsed as a
  segment's.
- **Fix:** listings drop objects outside their directory, and such an offset is not sent.
- **Test:** `listing_omits_objects_outside_its_directory`.
- **Cost:** none.
