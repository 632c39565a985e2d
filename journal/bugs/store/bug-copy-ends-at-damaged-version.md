# A copy omitted the versions before a damaged one

- **Found by:** a model listing [every deletion](../../reviews/deletions.md), from the code.
- **Symptom:** under `no_archive`, a rebuilt or moved shard refused intact, retained versions of a page whose later version was damaged everywhere.
- **Cause:** only an intact interval told the copier where the previous one ends.
- **Fix:** the error for a damaged interval names that position. The copier installs a marker and continues there. A source of an earlier
  release names none.
- **Test:** `copy_keeps_the_versions_before_one_that_is_damaged_everywhere`.
- **Cost:** none.
