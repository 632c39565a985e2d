# `inspect` called an intact store of 0.1.0 corrupt

- **Found by:** a model testing the operator's tools.
- **Symptom:** "the file runs has 0 bytes".
- **Cause:** a read-only migration keeps its writes in memory, and file lengths ignored them.
- **Fix:** lengths include them.
- **Test:** `version_1_directory_needs_its_lineage_file_only_until_its_first_commit`.
- **Cost:** none.
