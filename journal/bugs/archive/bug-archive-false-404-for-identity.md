# One false 404 made an archive count as missing

- **Found by:** a model reading the operator's tools.
- **Symptom:** `log force-recover` would skip its comparison with the archive, with only a warning.
- **Cause:** a 404 was confirmed with a listing for every object except `identity`, whose bucket may not exist yet.
- **Fix:** `identity` is confirmed too. A listing that fails with `NoSuchBucket` counts as its absence.
- **Test:** `identity_is_missing_only_if_it_is_unlisted_or_has_no_bucket`.
- **Cost:** one listing for each attempt to open a missing archive.
