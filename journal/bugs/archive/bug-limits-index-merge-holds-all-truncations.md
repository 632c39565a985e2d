# A build of the archive's index held every truncation of its range in memory

Found by a model tester, with one writer that created and dropped one-page files.

**Symptom.** The merge of 256 MiB of log with 1.8 million truncations took a server to 581-607 MiB at a `memory_limit` of 256 MiB. A killed server repeated the job.

**Cause.** A root held all of its run's truncations. The builder copied those of its inputs into one list, and indexed them again by file. Readers scanned the list for each page.
The sort of level 0 had no limit either: its memory followed the number of records, not their bytes.

**Fix.** Above 1,024, truncations are entries in blocks under a directory of their own, which a merge streams and a reader searches
([the format](../../design/archive/index-speed.md#truncations)). A sort ends at fixed limits, and the parts of a range are merged through the archive.
An input of 0.3.0 with over 8,192 truncations in its root is built again. A range of dropped files leaves the sorter's table, so repeated drops do not visit it again.

**Tests.** `test_index_of_many_truncations_is_built_within_memory_limit`, `log_beyond_the_limits_of_one_sort_gives_one_run` and `runs_that_are_built_in_any_order_and_merged_match_a_replay`.
