# A long restore of a running cluster failed

Found by a model testing backups.

**Symptom.** After all pages were copied, a chunk was missing.

**Cause.** The source thinned out the selected snapshot while the pages were copied.

**Fix.** The restore downloads the chunks first, and selects again if the snapshot is deleted meanwhile.

**Test.** `metadata::restored_files::restore_completes_after_the_source_has_deleted_its_snapshot`.

**Cost.** Space in `TMPDIR` for the snapshot's chunks.
