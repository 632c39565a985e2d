# Replaying a page's neighbors on disk

## Problem

In month-end's burst with the 105 GB bound, replay's reads of base images are 475,000 of 680,000 disk operations a second, and half of the device's time.
Each fetches one 8 KiB slot, although other pending pages lie next to it and fall due within one lag. On the test disk an operation costs about 9.5 us,
and one more slot in it 2.4 us.

## Design

When oldest-first replay takes a page that is not cached, it walks the slots on both sides. It takes every pending, uncached page of a ready shard,
across gaps of up to 3 slots and within one 128 KiB transfer. The I/O queue already merges such loads. Each page is verified and versioned as before.

| Question | Choice | Reason |
|---|---|---|
| Slot to page | A direct-mapped table, written while the disk is busy, when a page becomes pending or compaction passes it, and checked against the catalog on use | It is only a hint, so it needs no journal entry and no recovery. It takes at most 1/128 of the memory limit. Written at all times, it added 8 to 10% to indexing. |
| When | While the controller asks for at least 90% of spare slots, which means background requests in flight for 9% of the time | It costs images and CPU time, so a fast or idle disk must not pay for it. The same signal already trades space for disk time. |
| How young a neighbor may be | 30% of the due page's age | With 10%, the test with uniform writes had 13% more images. |

A backlog is replayed page by page while the disk is over 90% full.

## Measurements

`measure_store 1.0 [neighbors]`, for each simulated second. The counts are deterministic. Device time is modelled: 9.5 us for an operation, plus 0.30 us for each KiB read or 0.44 written.
About 4,500 of the reads are clients' misses.

| Minimum age | Images | Disk reads | Disk writes | All operations | Device ms |
|---|--:|--:|--:|--:|--:|
| Off | 19,997 | 19,872 | 4,734 | 1 | 370 |
| **30%** | 20,471 | 15,196 | 4,877 | 0.82 | 346 |
| 10% | 20,700 | 14,466 | 4,942 | 0.79 | 343 |
| 0 | 20,823 | 14,149 | 4,974 | 0.78 | 343 |

That loop understates the gain. These are `month-end.toml --scale 0.03 --time-scale 0.025` on a real disk, for each second of the burst and both copies.
Each row is one run that saved all the log.

| Build | Images | Disk reads | Disk writes | All operations | MB read; written | Modelled device ms |
|---|--:|--:|--:|--:|---|--:|
| 0.2.0 | 17,316 | 18,416 | 1,725 | 1 | 152; 186 | 316 |
| Off | 17,268 | 18,481 | 1,719 | 1.00 | 153; 185 | 316 |
| **On** | 18,389 | 11,655 | 1,810 | **0.67** | 237; 194 | 281 |
| On, second run | 18,378 | 12,273 | 1,809 | 0.70 | 234; 194 | 286 |

It costs 6% more images, so a disk that is limited by written bytes alone loses 4%.

On tmpfs, with a minimum age of 30%, the store's CPU time rose by 5 and 7% in two runs, mostly in replay's search of the slots. Prefetching the nearest candidates did not clearly change that.
Fewer reads save nothing there, because that kernel path costs by the 4 KiB page and not by the call.

## A burst that the bound absorbs

On a real disk, the burst of `month-end-steady.toml` wrote 127,000 and 130,000 images a second in two runs, at full scale, against
[91,000](../control/headroom.md#real-processes) in memory. The controller replays only the pages from before such a burst, but their neighbors were mostly
the burst's own, which had reached 30% of the due page's age. Without them, the wait would have combined their later records in one image.

So while the burst may be absorbed, a neighbor needs a record from before it. One run at `--scale 0.04 --time-scale 0.01` then wrote 91,000 on the disk.
Turning neighbor replay off instead would also stop the table of slot owners, which replay needs directly after the burst.
