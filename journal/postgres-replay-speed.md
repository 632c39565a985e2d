# Replay speed on real WAL

## Problem

The target was five times stock recovery on one core: about 280 ns for each pgbench record, file reads included. We reached 4.6
times, and 4.0 with full-page writes. `docs/postgres-wal.md` has the final figures. The figures here are for 6.2 million records without full-page writes, on a
busy machine where equal runs differ by 30%, so profile samples decided the small changes.

## Attempts

| Change | Result by itself |
|---|---|
| First run, with 4 GiB of untouched memory | 5.4 to 6.7 s, against PostgreSQL's 7.8 s. A quarter of the samples were first touches of huge pages. |
| Memory of the database's size, faulted in beforehand as a page server does | 3.3 to 4.1 s. The next row and the store's own prefetching landed in the same step. |
| A direct CRC-32C path for short inputs | The two checksum routines fell from 4.9% of a long run's samples to 4.1% of a shorter one's: about 0.1 s. The library's byte loops were a smaller part than we guessed. |
| Page compaction's loop in registers, and no `array::map` for the page header | About 0.15 s by samples. |
| Walk 16 chains in turn before replaying them, to overlap their cache misses | Gathering fell from 3,700 samples to 2,980, and the total did not move (2.1 to 2.7 s without file I/O, against 2.1 to 2.9 s). Not kept. |
| Replay earlier, while records are still in the CPU cache (`--apply-lag`) | Without file I/O, one run each: 2.4 s at 128 MB, which is no gain, and 3.9 s at 16 MB, since pages are rewritten more often. |
| A path with fixed offsets for records with one block reference, which also copies block data and main data together | Decoding fell from 0.49 / 0.53 / 0.59 s to 0.37 s in three simultaneous runs. |
| No branch on line pointers without storage in page compaction | Between 120 and 200 ms of samples, against 170 before: within the noise. |
| In the store: batched lookups, chains prefetched side by side, no verification of entries that never left memory (`store-cpu.md`) | With the two rows above, 3.7 / 3.7 / 3.9 s fell to 3.5 / 3.2 / 3.3 s, so about 0.25 s by itself. |

Runs on two virtual CPUs differed by up to 60%. For the next rows, the old and the new program shared one CPU at the same time under
`perf`, where unchanged functions mostly agree within 5%. A run had about 2,800 ms of samples.

| Change | Result by itself |
|---|---|
| Page compaction's offsets as an AVX-512 prefix sum | 150 to 72 ms. An AVX2 version took 86 ms where this one took 60, which is too near the scalar loop to keep. |
| No second prefetch of a chain that its batch has prefetched | 302 to 229 ms. |
| A cheaper hash and key comparison in the stripe directory | 110 to 94 ms. |
| A branch-free AVX-512 CRC for up to 256 bytes | 208 to 287 ms. We had blamed mispredicted loop exits. Not kept. |
| Gathering a chain in one loop, without task lookups | 161 to 173 ms: it waits for memory. Not kept. |
| Caching a full-page image when it is indexed | 75 ms less with full-page writes, but a bulk load would fill the cache. Not kept. |
| Fat LTO with one codegen unit | No change. |
| A journal entry's checksum from its sources while it is appended, instead of in batches | Indexing and checksums took 847 ms instead of 793. We had hoped that the copy and the CRC would share their branch mispredictions. Not kept. |
| One probe of the stripe directory for both the prefetch and the lookup | 123 ms before and after: it waits for the entry. Not kept. |
| Prefetching the previous record before copying the current one | 283 to 275 ms, within the noise. Not kept. |

## Full-page images that change at once

In pgbench's WAL, most full-page images are followed by another record for their page before they are replayed, so replay read
them back from disk. Caching every image had been rejected above. The store now caches one only if its page changes while it is
still in the write buffer, which a bulk load does not do.

| Side by side, one run each | Before | After |
|---|---|---|
| Disk reads in a 35 MB/s burst on a scale 200 capture, for each log byte. Clients' reads cause about 4. | 4.87 | 3.98 |
| User time of `replay_speed` on tmpfs, ms | 2,555 | 2,551 |
| Its kernel time, with file writes, ms | 2,092 | 1,933 |

## The bottleneck

Five times stock recovery is 1.65 s on an idle machine. We take 1.78 s, or 2.09 s with full-page writes, where PostgreSQL reads no
pages but the store writes each image and reads it back. The profile is flat. Its shares on a busy machine are
roughly: file reads 22%, indexing and journal appends 17%, following chains 14%, redo itself 14%, CRCs 9%, copies 9%, and decoding 6%.
PostgreSQL applies each record once, to a buffer. The store first makes the record readable at its own position: it copies it into a
checksummed journal, and later follows one link for each record, which is a cache miss and a TLB miss. Those misses cost more beside
other work, where the ratio is 3.3. Not tried: a
journal that groups a page's records under one link and one checksum. For the history file alone, the profile suggests 6%, for a new stored format.

## Month-end on pgbench

pgbench is harder than the native month-end workload at the same byte rate. Its account updates are uniform, so with 200 MB of
allowed lag on 700,000 pages, few pages collect a second transaction before they are rewritten. The two copies rewrite 25,000 pages
a second at 7 MB/s.

`slow-seconds.md` traces the slow seconds of these runs.
