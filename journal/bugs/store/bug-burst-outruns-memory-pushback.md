# A burst of new pages filled the index before pushback started

- **Found by:** a model running the tests on a loaded machine, and a model testing the log with changes of leader
- **Symptom:** A burst, or one batch of 200,000 files, stopped a 52 MiB server with `page_memory_full` for good. During a shortage, each new
  leader also saved another 10,000 pages, until no worker could reach a later truncation.
- **Cause:** Memory limited writers only from a usage of 0.5, in log bytes at the recent rate. Nothing related the log that a worker had not
  indexed yet to its free memory. Each leader started without limits, and with a new budget for the page records of truncations.
- **Fix:** A report states the free memory at the worker's received position. The leader estimates what each batch adds to an index, and stops
  writers when the later batches have used that up. A direct-mapped cache of 262,144 stripes keeps repeated changes from counting. A batch that
  could exceed an index by itself is parsed before its admission, and waits alone if its peak does not fit. The headroom is replicated as an
  annotation, for the time before the next leader's first reports. The reserve for truncations is measured by the workers: a sixteenth of the store's share, from 5 to 128 MiB.
- **Rejected:** `invalid` for a batch that does not fit. The answer depends on the leader's state, so a delayed copy could still be saved.
- **Test:** `page_server::exhaustion::bursts`, and `truncations_with_page_records_pass_memory_pushback`, which fills memory in a burst again.
  `batch_that_no_index_has_room_for_waits_alone_until_the_limit_is_raised` replaces a test that expected that batch to be saved and indexed.
  `large_batch_of_new_pages_that_fits_is_admitted_and_indexed` keeps that expectation for a batch near the limit.
- **Cost:** An optional field in progress reports, an annotation, and a hash for each record in the leader. While a shard's last copy is down,
  writers of many different pages stop before `max_apply_lag`. Existing pages that the recent log lacks count as new.
- **Not covered:** workers of earlier releases, a cluster in which no worker has ever reported, and new stripes that were chosen to fall in one
  shard. The history of one large batch can still stop a worker until it expires.
- **Regression:** A model testing the store found that one batch over 110,000 existing stripes waited for good on a 96 MiB server. The estimate now
  skips the pages in the cache (`batch_of_existing_pages_is_admitted_although_as_many_new_ones_would_not_fit`). After a change of leader or a
  truncation the cache is empty, so the leader [asks the workers](../client/bug-large-batch-waits-forever.md).
