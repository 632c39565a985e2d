# A sparse copy turned zero pages into unwritten pages

- **Found by:** a model testing the core.
- **Symptom:** after `cp --sparse=always`, eight written pages read as unwritten.
- **Cause:** that of ../postgres/bug-ops-import-ignores-changed-holes.md.
- **Fix:** the same.
- **Test:** `import_does_not_depend_on_the_holes_of_a_copy`.
- **Cost:** the same.
