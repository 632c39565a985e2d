# One batch took page servers past `memory_limit`

- **Found by:** a model checking clients' recorded requests.
- **Symptom:** a batch that writes and drops 420,000 files took a server with 160 MiB to 301 MiB.
- **Cause:** a worker that was in sync, or had nothing pending, indexed past its store's share without any bound. A drop of a large file
  also made all its pages active at once.
- **Fix:** the worker measures the process before each step. At 8 MiB for each worker below the limit, it waits for history to expire, and
  reports `page_memory_full`. With no history left it takes only steps that add no page. A drop removes settled pages only while there is
  memory, or once the horizon has passed it, and then settles them at once. File sizes and the expiry queue are smaller, so 600,000 changed
  pages fit in 128 MiB.
- **Rejected:** dropping history early breaks the promise of `history`. The leader cannot refuse the batch, because it does not know which
  pages are new.
- **Test:** `batch_whose_history_exceeds_the_memory_limit_is_indexed_as_it_expires`,
  `batch_over_600_000_pages_stays_within_the_memory_limit`, `dropping_a_large_file_stays_within_the_memory_limit`.
- **Cost:** reads behind a batch whose history did not fit were refused as not yet received for up to `history`. Two batches of 800,000 new pages at
  128 MiB became readable after 61 and 122 s, and a smaller server with a long `history` never caught up.

## Saved log comes before history

A worker that has waited for memory for 1 s, with nothing left to replay, now advances its own horizon by half of its history every 200 ms. It refuses the
dropped positions as a rebuilt copy does, so clients try the other copy. This reverses the rejection above: either way some positions are refused, and
every compute node needs the newest ones.

| Option | Verdict |
|---|---|
| The leader refuses a batch whose history may not fit | It cannot help a server that was out of sync. Its estimate ignores shards, and would refuse the 600,000 pages that do fit in 128 MiB. |
| Write the state of pages with history to disk | Ingest, transfers, repairs and recovery would all have to wait for it. It would not cover temporary files, whose stripes and sizes are history too. |
| **Drop the oldest history** | Chosen. If every copy overflows, those positions are unreadable on page servers before `history` has passed. |

The two batches above were readable 8 and 21 s after they were saved. The history that remained still caused pushback, so the second was saved only after 60 s.

With an archive, a worker now takes the same steps once a writer has waited for 1 s while history keeps its memory in the throttled range. The archive serves the dropped positions.
The first version started at a usage of 0.95, and writers stayed stopped at 0.93: beyond the middle of that range the admitted rate is below the recent one, so it decays to nothing.
Usage had hardly fallen with 87% of the history gone, because a page's lists of versions keep their capacity.

The 600,000 pages no longer fit in 128 MiB: 3% of the batch waits until every image is written and half of the history is dropped. Release builds of 1770c04f and 5a5f6a57
both took 10 s for that, in one run each on a busy machine. Dropping applied history before replay has finished would shorten the wait, but would also drop it where replay alone frees enough.

One position is indexed in one step, so the leader refuses over 4 MiB of page records at a position. Indexing part of a position would need a commit
to wait for the rest, or a restart to skip that part.

- **Test:** `batches_whose_history_exceeds_the_memory_limit_are_readable_before_it_expires`, `history_that_fills_memory_stops_no_writer_if_the_archive_has_it`, `smaller_server_catches_up_with_a_shorter_history`,
  `position_whose_records_exceed_the_limit_is_refused`.
