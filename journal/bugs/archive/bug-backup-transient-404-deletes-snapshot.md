# One 404 made retention delete the only snapshot

- **Found by:** a model testing backups.
- **Symptom:** after one false 404 for a manifest, no position was restorable.
- **Cause:** a missing manifest counted as an empty one, and so as unneeded.
- **Fix:** the backend believes a 404 only if a listing confirms it, for every object but `identity`. A pass also fails if a listed manifest
  or pin is missing.
- **Test:** `not_found_reply_for_a_listed_object_is_retried`, `listed_object_that_cannot_be_read_fails_the_pass`.
- **Cost:** one S3 listing for each read of an absent object.
