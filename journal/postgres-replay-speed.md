# Replay speed on real WAL

## Problem

The target was five times stock recovery on one core: about 280 ns for each pgbench record, file reads included. We reached about
four times. `docs/postgres-wal.md` has the final figures. The figures here are for 6.2 million records without full-page writes, on a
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

## The bottleneck

Five times stock recovery is 1.86 s on an idle machine, and we take 2.17 s. The profile is flat. Its shares on a busy machine are
roughly: file reads 22%, indexing and journal appends 17%, following chains 14%, redo itself 14%, CRCs 9%, copies 9%, and decoding 6%.
PostgreSQL applies each record once, to a buffer. The store first makes the record readable at its own position: it copies it into a
checksummed journal, and later follows one link for each record, which is a cache miss and a TLB miss. Those misses cost more beside
other work, where the ratio is 3.3. Not tried: AVX-512 for short CRCs and for page compaction, which we estimate at 3% each, and a
journal that groups a page's records under one link and one checksum.

## Month-end on pgbench

pgbench is harder than the native month-end workload at the same byte rate. Its account updates are uniform, so with 200 MB of
allowed lag on 700,000 pages, few pages collect a second transaction before they are rewritten. The two copies rewrite 25,000 pages
a second at 7 MB/s, which with the clients' reads is the limit of the one disk that they share.

We guessed that this limit caused the slow seconds. It does not: all 14 were the seconds 20 to 33, and the 105 s of burst that follow
had none. The first phase, with 1,400 rewrites a second, had a p99 of 2.4 ms, and the last, with 14,000, had 0.94 ms. Commit latency
rose in the same seconds, so the whole disk was slow. The files grow in those seconds, and the 12 GB preload has just ended. We did
not separate first writes to new blocks of the virtual disk from the host's write-back of the preload.
A machine whose disk had long been in
use had no slow second at the start, which points to the first. It had 5 later ones, while other work loaded it.
