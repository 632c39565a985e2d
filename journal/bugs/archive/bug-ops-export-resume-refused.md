# An export that was interrupted in its first sync could not resume

- **Found by:** a model testing the operator's tools. A model reviewing the code found it too.
- **Symptom:** "the output directory is not empty".
- **Cause:** the staged progress file counted as foreign content.
- **Fix:** it is ignored.
- **Test:** `export_resumes_after_a_crash_in_its_first_sync`.
- **Cost:** none.
