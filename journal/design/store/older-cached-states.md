# The cache keeps older states of a page

## Problem

A frame holds one state of a page, and records cannot be undone. A read at an earlier position therefore loaded an image and a run, and applied up to 250 us of nominal redo.
That was 12% of the reads in a [read overload](batching-under-load.md#the-bad-state-profiled). With half of the rated records and 30% of the reads on one page, it was nearly every read of that page:
a saturated worker answered under 21,000 a second on a busy Zen 4 VM, and redo with its copies was the largest part of its profile.

Slowing writers cannot help, because the cost follows the distance between versions. But clients repeat their positions, which change only with their own appends.

## Options

| Option | Verdict |
|---|---|
| A new version once reads have paid for one | It is again too new for those reads, and it costs disk writes. Not built. |
| Moving the only frame back to the older state | Readers at several ages would take it from each other. Not built. |
| Closer versions for pages with many reads | Four times the images for a quarter of the redo. Not built. |
| Further frames, found by page and position | Chosen. |

## Decision

A client's read that needed over 2 KiB of records leaves its result in a frame of its own, if the page's cached state is newer. The entry names the range of positions that it is known to cover, so a repeated read needs no run.
A read starts from the newest state at or before its position. There are 64 to 512 such frames, replaced in order, and the clock may evict them earlier.

They exist only while the page's newest state is cached, and every invalidation of that state examines them too. A page without them pays one comparison.

One turn starts several reads of one client at once, so later reads of the same page and position wait for the first. Each waits only once, because the cache may refuse the result.
The first read waits for none of them, and they hold no records, so there is no cycle.

## Results

Half of 350 MB/s and 30% of 250,000 reads a second on one page, for 15 s, with 16 workers, TLS and files in memory. One run each. The last also has the changes to turns.

| Build | VM; steal | Reads that failed in the client library | Shed by a late generator | p99 inside the servers, ms | Log saved |
|---|---|--:|--:|--:|--:|
| 66eeb32a | Zen 5; 0.2% | 137,909 | 8,317 | 525 | 22% |
| 66eeb32a | Zen 4; 20% | 560,652 | 39,714 | 567 | 20% |
| After | Zen 4; 24% | 0 | 156,651 | 105 | 25% |

At 80 MB/s and 30,000 reads a second, the rates of the run on many machines, six workers on one VM failed no read before the change either. Neither many machines nor a real disk was tried.
The main job was not timed with the change.
