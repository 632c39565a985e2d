# Replay speed on real WAL

## Problem

The target was five times stock recovery on one core: about 280 ns for each pgbench record, file reads included. We reached 4.6
times, and 4.0 with full-page writes. The last section has the final figures. The figures here are for 6.2 million records without full-page writes, on a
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
| In the store: batched lookups, chains prefetched side by side, no verification of entries that never left memory (`../store/store-cpu.md`) | With the two rows above, 3.7 / 3.7 / 3.9 s fell to 3.5 / 3.2 / 3.3 s, so about 0.25 s by itself. |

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

`../store/slow-seconds.md` traces the slow seconds of these runs.

## The figures of 0.1.0

These ran on 32-core AMD EPYC virtual machines. `a / b / c` are three runs. The captures are pgbench's default script, with
6.2 records and 450 bytes for each transaction without full-page writes.

### Replay on one core

```sh
cargo build --release -p surgepage-postgres --examples
export TMPDIR=/dev/shm
target/release/examples/record_pgbench /dev/shm/capture --set full_page_writes=off
taskset -c 2 target/release/examples/replay_speed /dev/shm/capture
```

The capture has scale 50 and 6.2 million records. Both sides read the WAL and the pages from tmpfs, and the time to write files is
left out of both. surgepage decodes, indexes and replays every record into an image, and its pages are then checked.

| | Full-page writes off, MB/s | Million records/s | On, MB/s | Million records/s |
|---|---|---|---|---|
| PostgreSQL 18.6 recovery | 54 / 48 / 48 | 0.73 / 0.65 / 0.65 | 148 / 147 / 138 | 0.74 / 0.74 / 0.69 |
| surgepage | 234 / 231 / 235 | 3.18 / 3.14 / 3.20 | 601 / 600 / 588 | 3.02 / 3.02 / 2.96 |
| Ratio of the medians | **4.9** | | **4.1** | |
| The same with file writes | 4.0 | | 3.2 | |
| The same without file I/O, against PostgreSQL's user CPU time | 3.2 | | 2.6 | |

PostgreSQL's elapsed time includes the first touch of its shared buffers, while the store takes its memory beforehand. The last row
excludes that. Decoding alone runs at 26 million records a second, or 18 million with full-page writes. The two captures ran at
the same time on an otherwise idle VM.

### One hot page

```sh
echo 'DO $$ BEGIN FOR i IN 1..3000000 LOOP UPDATE pgbench_branches SET bbalance = i; COMMIT; END LOOP; END $$' > /tmp/hot.sql
target/release/examples/record_pgbench /dev/shm/hot --scale 1 --set full_page_writes=off -- --file=/tmp/hot.sql --transactions=1
surgepage bench workloads/postgres-hot-page.toml --capture /dev/shm/hot --data-dir DIR --output report
```

One heap page gets about 87,000 records a second, and is read about once a second. With data on a disk, the p99 of those reads, about
30 in a run, is **0.51 / 0.64 / 0.76 ms**.

### Month-end

```sh
target/release/examples/record_pgbench /dev/shm/long --scale 380 --set full_page_writes=off --set shared_buffers=6GB \
    -- --client=48 --jobs=8 --transactions=42000
surgepage bench workloads/month-end.toml --capture /dev/shm/long --data-scale 0.002 --scale 0.02 --time-scale 0.1 --data-dir DIR
```

The database has 5.8 GB, and each of its two copies has one core. Both copies, the log and the archive share one virtual disk. Each
row is one run on an idle VM, and its rates and p99 are those of the burst. Every answer was right.

| Scale, time scale | Log and reads | Read p99 | Seconds with p99 of 4 ms or more | Holds |
|---|---|---|---|---|
| 0.02, 0.1 (the reference run) | 7 MB/s, 5,000/s | 4.51 ms | 24 of 156 | no |
| The same again | 7 MB/s, 5,000/s | 1.09 ms | none | **yes** |
| 0.03, 0.067 | 10.5 MB/s, 7,500/s | 5.54 ms | 21 of 104 | no |

Each run saved all of its log without pushback. The reference rate is the highest that holds on this disk, and not every time. In
[block traces](../store/slow-seconds.md) of such runs, the virtual disk itself stalled in nearly all slow seconds.

pgbench updates accounts uniformly, so most transactions cost each copy one page read and one page write. At 7 MB/s that is up to
30,000 rewrites a second.

### Import and stream

Eight cores of a busy machine, with every directory on tmpfs.

| `surgepage postgres import BACKUP --dir DIR` | Seconds | `cp -r BACKUP` |
|---|---|---|
| An empty database | 0.08 / 0.07 / 0.06 | |
| The scale 50 capture: 0.8 GB of pages and 450 MB of WAL | 6.1 / 6.2 / 6.0 | 1.4 / 1.2 / 1.2 |

```sh
cargo build --release --bins --example compute_bench
TMPDIR=/dev/shm target/release/examples/compute_bench stream
```

The primary, its client and all nodes share the cores. The CPU time is that of the receiver and the log replicas, which also feed
two page servers and write the archive.

| | `surgepage postgres stream` | With `--log-replicas 1` | `pg_receivewal`, six runs |
|---|---|---|---|
| A backlog of 361 MB in 5 million records, MB/s | 437 / 362 / 339 | 375 / 333 / 390 | 644-772 |
| Its CPU seconds | 3.4 / 3.8 / 3.8 | 2.6 / 2.6 / 2.2 | 0.40-0.49 |
| `pgbench -N` with synchronous commit, 1 client, transactions a second | 442 / 367 / 569 | 624 / 610 / 489 | 654-1,250 |
| The same with 16 clients | 5,800 / 6,600 / 6,700 | 8,300 / 8,200 / 9,100 | 12,600-14,000 |

A commit waits for the log's round trip, where `pg_receivewal` only writes one local file.

### Beside Neon

Open-source Neon at commit `fa504217`, a release build with its own PostgreSQL 17, ran alternately with surgepage on the same cores
and disk. surgepage was 0.1.0, whose store has since been replaced. Nothing else ran on the VM. Each figure is the median of five runs, with their range.

| Each page server has 2 cores | Neon, direct I/O | surgepage, 349 MB | Ratio | Neon, buffered | surgepage, 2 GB | Ratio |
|---|---|---|---|---|---|---|
| Thousand pages per CPU-second, no pending records | 10.7 (9.4-11.6) | 52.9 (52-56) | **4.96** | 13.6 (12.6-15.5) | 176 (165-212) | **13** |
| The same after the writes below | 2.7 (2.7-2.8) | 47 (44-47) | 17 | 4.2 (4.0-5.1) | 159 (157-220) | 38 |
| MB of WAL per page server CPU-second | 25 (17-27) | 153 (142-183) | **6.1** | 28 (18-39) | 193 (186-230) | **6.9** |
| The same with the CPU of the log node and the stream | 12 (10-13) | 74 (62-80) | 6.2 | 14 (10-17) | 102 (83-123) | 7.3 |
| Read p99 under a flat-out writer, ms | 17 (8.2-36) | 3.3 (0.8-4.7) | **5.3** | 4.6 (3.5-5.0) | 0.42 (0.38-0.48) | **11** |
| The same with surgepage read at the saved LSN | | 3.9 (1.2-5.4) | 4.4 | | 0.52 (0.40-0.84) | 8.8 |

With 349 MB, 71% of surgepage's reads go to the disk, and the kernel's block and TCP code take two thirds of its CPU time.
The method:

- **Topology.** One copy, and one safekeeper or log replica, on loopback. Page server files were on ext4. The log, the remote
  storage or archive, and PostgreSQL were on tmpfs. surgepage followed stock PostgreSQL 18.6 with `postgres stream`.
- **Settings.** Neon had its defaults but for a 128 MiB page cache and no disk eviction, and no storage controller. "Buffered" keeps
  its data in the kernel's page cache. surgepage always used direct I/O, with the memory limit in the heading, and `cpus`
  pinned its two workers.
- **Data.** pgbench at scale 50, without full-page writes or autovacuum. For the first row, Neon's pages were all in image layers,
  and its counters showed no redo.
- **Reads.** One client program for both, uniform over `pgbench_accounts`, checking that each page holds one of its own accounts.
  Throughput used 8 connections with 32 requests each for 4 s. Latency used 2,000 Poisson reads a second for 10 s, timed from
  their schedule. Each server was asked for its newest ingested LSN, which never waits.
- **Writes.** 16 pgbench clients with asynchronous commit, at 5,700 to 9,200 transactions a second on 4 cores.
  For ingest, the safekeeper or
  `postgres stream` was paused for 12 s of pgbench, and CPU time was counted until the page server had the 29 to 46 MB backlog.
  Neither figure includes later compaction or replay.

Neon does more than surgepage here: it keeps every page version readable for days, and runs PostgreSQL's own redo.
