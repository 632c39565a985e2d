# Truncations did not free memory, so writes stayed stopped

- **Found by:** a model checking records of requests, and a model reading the store
- **Symptom:** An emptied store kept 286 KB of index for 20,000 pages. A batch that wrote and dropped 120,000 files at a memory usage of 0.91
  left it at 1.03. Dropping a few files raised the usage for good.
- **Cause:** The pools of page entries and the hash tables of stripes kept their largest size. The sizes of dropped files expired only once
  the size changes had grown by an eighth, which never happens while writers are stopped.
- **Fix:** Maintenance compacts a pool of which over a quarter is unused, and a hash table shrinks with its stripes. From a memory usage of 0.7,
  one truncation makes a pass over the file sizes due.
- **Test:** `truncation_frees_the_page_table`, `dropped_files_leave_under_40_bytes_of_index_each`,
  `dropping_a_few_files_lowers_a_high_memory_usage`.
- **Cost:** 4 bytes more for each stripe with several pages. An emptied stripe keeps 25 bytes until a new stripe reuses it, because the
  journal names stripes by their index.
