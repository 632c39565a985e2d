# A lost page's records counted as space that replay would free

- **Found by:** a model reading the disk budget. It was not reproduced on real processes.
- **Cause:** everything but images and the index counted as transient. So a disk that [a suspended page's records](../../design/store/suspended-pages.md) had filled was never nearly full,
  and PostgreSQL got no reserve for the `DROP` that frees them.
- **Fix:** once only suspended pages have pending records, those count as permanent.
- **Test:** `records_of_a_lost_page_are_not_expected_to_free_their_space`.
- **Remains:** the records still grow until pushback. The attempt to bound them was the damage marker, which [discarded intact pages](bug-pages-brief-mismatch-discards-page.md).
  They are saved records that no source can supply, and refusing the page's appends would stop a primary at once instead of at a full disk.
