# A 404 for the owner let a copy take the archive

- **Found by:** a model testing the core.
- **Symptom:** after 1 s of 404s, the original refused appends.
- **Cause:** a listed owner that was not found counted as no owner.
- **Fix:** that is an error. The read also probes for generations that the listing lacks.
- **Test:** `listed_owner_that_cannot_be_read_is_not_replaced`.
- **Cost:** one more request for each check of the owner.
