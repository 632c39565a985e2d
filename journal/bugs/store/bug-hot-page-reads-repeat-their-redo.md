# Reads of a page with half of the records were refused

- **Found by:** a run on many machines, and then one at the full rate on 16 cores.
- **Symptom:** with half of the records and 30% of the reads on one page, 4 to 15% of all reads failed, although writers were slowed to a fifth.
- **Cause:** each read rebuilt the page from an older version, even if the previous read had the same position.
- **Fix:** [the cache keeps older states](../../design/store/older-cached-states.md), and concurrent reads of one position share a reconstruction.
- **Test:** `reads_of_a_hot_page_at_one_earlier_position_share_one_reconstruction`, `random_histories_with_repeated_reads_match_the_model`.
- **Cost:** up to 4 MiB of each worker's cache.
