# The store's CPU time

## Problem

The first full-rate run saved 71 to 169 of 350 MB/s with every page-server core busy. Each worker must
index 337,000 records, rewrite about 37,000 pages and answer 15,600 reads a second. The profile was flat:
no symbol above 6%, and most of the top ones were cache misses. A dependent load costs 200-400 ns on these
VMs, because of nested paging, and the 8 KiB copies keep flushing the tables out of the CPU cache.

## Changes, and what each gained

"Loop" is the store alone in one thread, with one worker's share of the full-rate writes on tmpfs. The
machine was shared, so its times varied by 30% between rounds; I compare each part with the unchanged file
reads of the same run. "Quarter" is a quarter of the full-rate run on 4 page-server cores.

| Change | Evidence | Result |
|---|---|---|
| No allocation for each page, a FIFO for expiry instead of a heap, prefetching along both queues, checkpoints half as often | `malloc` 7%, heap 2%, checkpoint and expiry 9% of a worker | Maintenance fell to 4% and `malloc` left the profile. Full rate, alternately: 71, 154, 169 MB/s before and 137, 156, 190 after, but that series also rose as the VM's memory was first touched, so it proves little. These four were not separated. |
| Grouped history (see `page-store.md`) | 70,000 file reads a second | Quarter: 66 to 72 of 87.5 MB/s; read p99 325 ms to 1.95 ms. One run each, the first under memory pressure. |
| Each record also points two records back, for prefetching | 78% of the chain walk was one stalled prefetch | Loop: replay 170, 174, 206 ms a second before, and 150, 167, 181 after; 13% less relative to file reads. Kept. |
| Huge pages for the tables | Prefetches stalled on TLB misses | Loop: 481, 540, 604 against 467, 448, 608 in all; about 4% relative to file reads. Not kept: the first touch of a huge page stalls a worker for 6 ms here. |
| 25% spare slots on tmpfs, for longer writes | Page-cache lookups were 9% | Loop: no gain (writes 132 and 140 against 163). Not kept. |

Mapping tmpfs files instead of calling `pread` and `pwrite` would save roughly a tenth of a core for each
worker. I did not build it: only a benchmark stores pages on tmpfs, and a real disk costs more CPU for each
operation than these system calls do.

## Where it stands

On e887f43 the whole full-rate run saved 205 of 350 MB/s, and 70% of it was just past the limit. A worker did
25,000 rewrites a second there, against 31,000 in the quarter run, so per-core speed falls when all 32 virtual
CPUs are busy; I did not establish whether that is shared hardware threads or memory bandwidth. Half of a
worker's time is now in the kernel. The next steps would be fewer socket calls for each read (each connection
carries only 325 requests a second, so nothing batches) and one copy rewriting a page for both.
