# Each retry of a failing snapshot left its packs

- **Found by:** a model testing the operator's tools.
- **Symptom:** with one page damaged on both copies and an idle log, `packs/` grew from 15 to 52 MiB in 75 s, for a database of 16 MiB.
- **Cause:** only retention deleted packs without a manifest, after 24 hours.
- **Fix:** a writer that fails before it sends its manifest deletes its packs.
- **Test:** `failed_snapshot_deletes_its_packs`.
- **Cost:** none. The retries still upload their packs each time.
