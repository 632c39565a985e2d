# A repeated `export` succeeded without its files

- **Found by:** a model testing backups.
- **Symptom:** exit status 0, and no page file.
- **Cause:** the progress file was trusted.
- **Fix:** a repeated export ends with the verification that `import` runs.
- **Test:** `repeated_export_verifies_the_files_of_the_earlier_run`.
- **Cost:** a repeated export reads all of its output once.
