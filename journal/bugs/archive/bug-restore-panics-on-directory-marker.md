# `restore` panicked on an S3 directory marker

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** SIGABRT if the empty key `objects/` existed.
- **Cause:** the marker was taken for a named object.
- **Fix:** listings of named objects omit empty keys.
- **Test:** `listing_omits_objects_outside_its_directory`.
- **Cost:** none.
