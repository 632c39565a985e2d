# An older store manifest gave wrong pages

- **Found by:** a model testing disk faults.
- **Symptom:** 441 of 600 pages had other pages' bytes.
- **Cause:** the manifest named reused slots, whose new images had the [same checksum](bug-store-page-with-crc-trailer.md).
- **Fix:** that entry's. Such a page is now refused and repaired.
- **Test:** `older_manifest_that_names_a_reused_slot_gives_no_wrong_page`.
- **Cost:** that entry's.
