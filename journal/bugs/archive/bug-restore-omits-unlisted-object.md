# A restore omitted a named object that the store did not list

- **Found by:** a model testing backups.
- **Symptom:** `restore` succeeded without an object from `Archive::put_object` that was lost, or absent from a valid listing.
- **Cause:** only the listing of `objects/` said which objects exist.
- **Fix:** `object-index/` holds their names, as generations that only one writer can create. An object with a fixed name points to the newest, so
  no listing is needed to find it. A restore copies every indexed or listed object, and fails if an indexed one is missing.
- **Test:** `restore_copies_an_unlisted_named_object_or_fails`, and the other tests of `named_objects.rs`.
- **Cost:** about 5 more requests for each `put_object` and `delete_object`, and 15 if the set of names changes. The record format's directory, which
  its engine restores, is not indexed, so PostgreSQL pays nothing. An object that an earlier release wrote is indexed by its next write. If a program
  of an earlier release deletes an indexed object, or a put and a deletion of one name race, restores fail until it is deleted again or the index is.
