# The program's own pages took the memory that was reserved for the index

- **Found by:** a model running the tests on a loaded machine.
- **Symptom:** a server with 52 MiB stopped indexing with `page_memory_full`, at 38,912 of the 40,000 pages that the leader had admitted.
- **Cause:** the leader admits pages by the store's own count, and a worker stops at the measured size of the process, 8 MiB below the limit. The budget that
  connects them gives 20 MiB to the program, the main thread and the shard map. The code and constants of a test build alone had 21 to 22 MiB resident, most of
  them used only at the start or mapped as neighbors. With 22 MiB of heap and index, the process stood at 44 MiB, exactly the threshold.
- **Wrong guess:** a change in admission or in the leader's threads. The store had stayed within its share and its reserve.
- **Fix:** a process whose page cache has nothing left to give unmaps its program's read-only pages once a second, as it trims its heap.
  Then 9 to 14 MiB are resident. They count as at least 18 MiB, which leaves the heap and the index 26 MiB instead of 22. Before, the test failed in 1 of 4 runs.
- **Failed attempt:** the release without that minimum. The worker indexed just after each release, up to 39 MiB of heap and index. The returning code
  then took the process to 53.7 MiB, and `smaller_server_catches_up_with_a_shorter_history` stopped indexing in both runs.
- **Rejected:** a larger allowance raises the smallest `memory_limit`, which refuses existing configurations. Leaving mapped files out of the measurement
  changes what the limit means.
- **Test:** `process_without_a_page_cache_releases_the_unused_pages_of_its_program`, and `new_leaders_admit_no_new_pages_once_the_reserve_is_used`.
- **Cost:** minor faults for the code in use, only while the cache is at its minimum. Their time was not measured.
- **Other memory outside the store:** a worker subtracts from its reported headroom what the measured process lacks of it, up to 30% of the store's share.
- **Not covered:** after the release, `VmHWM` was up to 3.2 MiB below an earlier reading, so `peak_memory_bytes` can understate a peak by that much.

## Mapped pages refused a batch that fits

A larger binary mapped 30 MB of itself, which lowered the reported headroom, so `large_batch_of_new_pages_that_fits_is_admitted_and_indexed` waited for good.
Those pages are released only once the process is full, which a refused batch never causes. The headroom now counts only the program's fixed share.
That alone let the batch stop indexing until the next release, so a worker now releases them as soon as they are in its way.
