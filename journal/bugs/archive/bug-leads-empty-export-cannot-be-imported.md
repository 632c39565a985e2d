# `import` refused the export of a database without pages

- **Found by:** a model that truncated every file and exported.
- **Symptom:** "the directory holds no pages".
- **Cause:** the check against a wrong directory also applied to a verified export.
- **Fix:** it applies only without `export.json`.
- **Test:** `export_without_pages_is_imported_but_an_empty_directory_is_not`.
- **Cost:** none.
