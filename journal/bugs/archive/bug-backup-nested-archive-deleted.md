# Retention deleted another archive under `staging/`

- **Found by:** a model testing backups.
- **Symptom:** a cluster restored to `URL/staging` lost every object after 24 hours.
- **Cause:** listings were recursive, and everything under `staging/` and `packs/` counted as abandoned. A nested archive's segments could
  also be read as the outer one's.
- **Fix:** listings return only direct children, and only names that the archive's writers use are deleted.
- **Test:** `nested_archive_is_neither_deleted_nor_read`.
- **Cost:** none. An archive nested at `URL/pins` makes the outer retention fail, with an error in `status`.
