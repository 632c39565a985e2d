# Deletions in a directory archive were not synced

- **Found by:** a model reading the code.
- **Symptom:** none was seen. After a power loss, a file system that does not order deletions could bring back a manifest without its packs, or
  PostgreSQL's snapshot without its chunks.
- **Cause:** nothing synced the directory between the two deletions.
- **Fix:** each deletion syncs its nearest remaining directory.
- **Test:** `deletion_fails_if_its_directory_cannot_be_synced`. No power loss was simulated.
- **Cost:** one sync for each deleted object.
