# Repeated truncations of one file stalled every page server

- **Found by:** a model testing unusual input.
- **Symptom:** a 19.6 MB batch that repeats "write block 1, truncate to 1 block" needed an estimated 30 minutes.
- **Cause:** each use of a page scanned all of its file's unfinished truncations, and maintenance visited the file's stripes once for each
  truncation. A reconstruction from the archive also visited absent pages for each.
- **Fix:** two levels of position buckets hold the least block count, so the search skips most truncations. One pass over a file finishes
  all the truncations that it had when the pass started. A reconstruction visits only present pages.
- **Test:** `repeated_truncations_that_keep_a_page_take_linear_time`, `shrinking_a_file_block_by_block_takes_linear_time`.
- **Cost:** up to 160 more bytes for an unfinished truncation.
