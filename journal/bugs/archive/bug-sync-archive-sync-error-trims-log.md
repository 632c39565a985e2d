# The log was trimmed behind a segment that was never durable

- **Found by:** a model testing disk faults.
- **Symptom:** a directory archive's disk failed while it committed a directory entry. The replicas trimmed, and after the remount saved
  batches were nowhere.
- **Cause:** a listed object counted as archived, although it is visible before its directory is synced.
- **Fix:** a replica touches and syncs a segment's directory before it counts a listed segment. Retention and a resumed import do the same
  for manifests. The creation of the archive's root is synced too.
- **Test:** `segment_that_cannot_be_synced_does_not_count_as_archived`.
- **Cost:** one directory sync for each replica and verification, off the commit path. Every replica needs write access to a directory
  archive.
