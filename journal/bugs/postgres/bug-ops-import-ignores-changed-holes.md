# A copy without holes turned unwritten pages into zero pages

- **Found by:** a model testing the operator's tools.
- **Symptom:** a verified import had eight pages that the source lacked.
- **Cause:** only the file system's holes recorded which pages exist.
- **Fix:** `export.json` lists the written pages that are all zero. `import` takes those and the nonzero pages.
- **Test:** `import_does_not_depend_on_the_holes_of_a_copy`.
- **Cost:** a new field that older releases ignore. An older export still depends on its holes.
