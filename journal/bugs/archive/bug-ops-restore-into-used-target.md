# `restore` succeeded for a target that had started

- **Found by:** a model testing the operator's tools.
- **Symptom:** a repeated restore exited with 0, and the cluster served its later writes.
- **Cause:** a complete import counted as resumed, whatever had happened since.
- **Fix:** `import` and `restore` refuse a complete archive that has an owner or log.
- **Test:** `restore_resumes_only_from_the_same_archive_into_an_unused_target`.
- **Cost:** none.
