# Replay speed on real WAL

## Problem

The target was five times stock recovery on one core: about 280 ns for each pgbench record, file reads included. We reached three
times. `docs/postgres-wal.md` has the final figures. The figures here are for 6.2 million records without full-page writes, on a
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

## The bottleneck

The profile is now flat. Of about 360 ns a record without file I/O, the shares are roughly: indexing and journal writes 22%,
gathering chains 20%, copies 18%, CRCs 14%, redo itself 13%, and decoding 8%. PostgreSQL applies each record once, to a buffer. The
store first makes the record readable at its own position: it copies it into a checksummed journal, and later follows one link for
each record, verifies it and copies it out. Five times would need that round trip to shrink by more than half, for example with a
journal that groups a page's records under one link and one checksum.

## Month-end on pgbench

pgbench is harder than the native month-end workload at the same byte rate. Its account updates are uniform, so with 200 MB of
allowed lag on 700,000 pages, few pages collect a second transaction before they are rewritten. One core saved 24 MB/s, or 54,000
transactions a second, beside 12,500 reads a second. A run with 16 cores saved 113 MB/s, but its host was overcommitted and its client
was 15 ms late, so it is not in the docs.
