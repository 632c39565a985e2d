# The second store: records grouped by page

## Problem

The first store (`page-store.md`) linked each page's records through one journal, and assumed that the backlog fits in
memory. Beyond memory each record was a serial disk read, those reads starved replay, and the collapse outlasted its
cause. The journal also kept dead records in memory until a whole segment left, and history kept every image and two
copies of each record.

Pushback on the memory for records (28d81fc) ends the failed reads, at the price of the log that is refused.

## Options

Compared on paper; only the chosen column was built.

| Question | Chosen | Not chosen |
|---|---|---|
| Pending records in memory | One buffer for each page, in 23 size classes of 128 KiB slabs that the cache shares | `Vec` for each page: the heap does not give memory back to the cache after a burst. Copying a journal segment's survivors: a cache miss for every record, dead or not. Linked blocks: a cache miss for each block. |
| Spilled records | One run for each eviction, at most two, read beside the image | Merging runs: with memory at a tenth of the data, two runs and a buffer are about 3 KB, and a merge then costs nearly as much as the image, which also ends the debt. |
| Which buffer to evict | Those above the median by bytes, in page order | Oldest first: a small buffer costs a read as much as a large one. |
| Restart | A rolling checkpoint inside the journal, which flushes buffers to runs | Checkpoint files with the buffers inline: a restart would read all of memory. Back-links for reads until the journal is reloaded: two read paths. |
| A running read against later changes | It copies its inputs and issues all loads at its start. Freed space waits for earlier reads. | Restarting reads when their base changes, as before: that caused the first store's subtlest bug. |
| Sweep or oldest first | Oldest first, but a stripe with 24 of 32 pages pending goes as a whole | A cyclic sweep writes up to 30% more images at about two records for each page and cycle. Batches sorted by slot halve the usable lag. |
| Dropping a large file | The size changes at once; pages go in steps, or on first use | A tombstone until the horizon: every record would look up its file for as long as any tombstone lives. |

A version is dropped when its successor arrives, if a read from the version before it then needs at most 8 runs and the
chain limit. The first store promised 3 serial record reads and then the image; this is up to 8, in one round trip with
the image. A limit of 3 would keep every third image under a lease, and merging history runs would add reads to the
replay of every warm page.

One cost replaces the two chain limits: nominal redo, 600 ns for the record and 4 ns for each byte. That is about 245
month-end records, or 10 records of 6 KB.

## Measurements

`measure_store` at the same lag, alternating with 2a70dea on a busy machine, in ms of CPU for each second:

| | Indexing | Replay | Reads | Maintenance | File reads | File writes | Total |
|---|--:|--:|--:|--:|--:|--:|--:|
| 2a70dea | 56, 53 | 149, 149 | 46, 46 | 37, 35 | 152, 153 | 149, 149 | 613, 608 |
| First version of this store | 77, 61 | 117, 100 | 36, 31 | 65, 55 | 139, 124 | 198, 153 | 655, 545 |

So the layout alone gains little CPU: replay and reads fall by a third, and indexing and the checkpoint's flush take
part of that back.

Prefetching each page's lists of runs and versions then took maintenance from 0.24 to 0.20 of the same run's file I/O.
Kernel file calls are half of the total, and the rest is flat.

A cache that admits by decaying use counts, kept for every page, was tried against the clock with a second-miss filter.
With counts halved after 4, 8 and 16 uses for each frame, it read 38,816, 37,602 and 37,056 images a second, against
38,038. That is at most 2.6%, for slower adaptation, so the clock stays.

`measure_large_store` restarts 46 million pages, 20 million of them pending, in 13.2 and 13.4 s on an 8-core VM. Batched
prefetching and huge pages halved the store's own part, to 6.5 s for 2.8 GB of journal. The other 6.6 s are the first
touch of about 5 GB of memory, which that VM takes from its host. Reaching 5 s needs less memory for each pending page,
for example by leaving checkpointed pages in their encoded form until they are used. See `read-isolation.md`.

The migration was checked against 60 stores that 2a70dea wrote in random histories. One of them is the tests' fixture.

## Wrong guesses

- I let a read that waits for a long chain fail as too old if the horizon passed meanwhile. The simulator's seed 12
  refused that: an accepted read must finish. Waiting reads now keep their positions retained.
- File sizes expired only during a checkpoint. Once their memory was counted, a bulk load kept it pinned for as long as
  no log arrived. They now have their own passes.
- Dropping a version keeps its runs until the next one expires. A page that changed once in each `history` so kept a run
  for nine times that long, with its whole segment: in a 30 s full-rate burst the file reached 1.0-1.65 GB for each worker,
  and was still growing. A version now stays once its first run is behind the horizon.
- I gave unused active pages back to the kernel above 1/32 of the memory limit. The next burst faulted them in again, and
  a profile showed nine workers in page faults for 10-22 ms at once. They now stay up to 1/8, unless records need the room.
- I estimated 5 s for the restart of 46 million pages with 20 million pending. The first run took 15 s on a loaded
  machine, mostly in cache misses of the journal's records.
