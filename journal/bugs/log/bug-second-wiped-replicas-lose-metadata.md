# Replicas that were wiped in turn after a lost archive lost the database

- **Found by:** a model testing repeated faults.
- **Symptom:** no primary started, and `status` had never shown `metadata_copy_incomplete`.
- **Cause:** a replica copied the metadata only from a verified archive, and without one it did not warn.
- **Fix:** it gets from another replica what the archive does not provide, and warns while an object is missing. Without a verified archive it deletes nothing.
- **Test:** `replicas_that_are_wiped_in_turn_after_a_lost_archive_keep_the_database`.
- **Cost:** none.
