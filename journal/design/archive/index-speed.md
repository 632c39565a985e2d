# The speed of the archive's index

## Problem

[The index](page-index.md) cost 14 CPU seconds for each GB of log at levels 0 and 1, and grew by about 30 MB/s, less than the normal load. One server built each level.
A profile had 27% in page faults, 16% in copies, and 15% in compression whose result was discarded.

## CPU time

`cargo run --release --example index_cost -- /dev/shm 512 915000` builds each level of a log like that of month-end.toml, on one thread. Its last level merges only two or four runs.
These are CPU seconds for each GB, from an optimized build without LTO, on a busy Xeon. Each row adds to the one above, and only the first and the last were repeated.

| Change | Level 0 | Level 1 | Next level |
|---|--:|--:|--:|
| Before (three runs) | 9.3, 8.9, 8.4 | 5.5, 4.8, 4.7 | 4.7, 4.2, 4.3 |
| Merging in place, integer sort keys, one download for each segment, no compression at level 0 | 3.5 | 3.7 | 3.1 |
| Pooled buffers, and [sampled compression](upload-cost.md) | 2.9 | 2.6 | 2.0 |
| Headers without branches on their lengths, and keys of whole words (three runs) | 2.8, 2.4, 2.3 | 2.5, 1.9, 2.1 | 1.7, 1.7, 1.5 |

On a Zen 3 VM that showed 27% steal a minute later, levels 0 and 1 took 16.0, 15.6 and 17.5 before, and 9.1, 6.6 and 7.5 after. The next level went from 4.6-5.8 to 2.7-3.2.

The goal was 6 for all levels. Levels 0 and 1 meet it on the Xeon, but an archive gets a further level at 16 GiB, 256 GiB and 4 TiB of log, so a full one needs about 10.
The kernel takes about 45%, mostly to allocate and copy the pages of files in memory, so five levels cannot cost much less than 6. Merges of 64 runs would save one level, but a read would need up to four times the requests.

- The old builder copied each entry five times between a block and the next. A merge now decodes in place, and replays a hot page's chain from the open block.
- It wrote an image when a chain reached its limit. The input's image followed at the same position, so each level repeated the redo and added a copy. Now the next record triggers the image.
- Only the highest level that the log's length allows is compressed. The others are soon merged.

## Who builds

| Option | Problem |
|---|---|
| One server for each level | Its idle time and its requests limit the index. |
| A fixed share for each, with standbys by rank | The slowest server sets the rate, and in a backlog every standby's timer expires at once. |
| Claims in the archive | Exact, but a new kind of object, with its own expiry and repair. |
| **Shares that shift by one server every 10 s of the wall clock** | Chosen. A dead server delays its share by one turn. A turn's end can duplicate one run for each job. |

A merge can outlast a turn, so its packs keep other builders away for the time that 10 MB/s would need. A server runs up to four jobs of level 0, on up to four threads.

An image needs the page at the run's start. Behind a gap, that would need the gap's segments, so level 0 then leaves those images to the merge, which waits for the gap.
At first that held for every page, and a model tester's read of one with most of 245 MiB of log took 54 s on S3, against 1.1 s before. So a page with over 2 MiB of entries in a run gets its images anyway
(`page_with_most_of_a_run_gets_its_images_behind_a_gap`).
A chain can still be long, so a read keeps 1 MiB of entries and reads the others again. A merge reads eight start pages at once, from the preceding runs before any manifest, and writes their blocks late.
At first it cut such a page out of its open block. The page then started a block, and each read of it cost one more request.

## Truncations

A run with up to 1,024 truncations has them in its root, in the format of 0.3.0. More go to blocks under a second directory, and the root starts with an invalid count.
0.3.0 takes such a run for damaged: it reads the segments, and its scrub or merge deletes the run, which is built again. A new name would have hidden every new run from it.
In one rolling upgrade, each release read the other's runs of both kinds correctly, and the new one merged them.

The key of a truncation is the smallest aligned range of file ids that holds its files, so a lookup reads one key for each length of range in the run.
A range of up to four files, which is every `CREATE` or `DROP` of a PostgreSQL relation, gets an entry for each file. Those sort as the files' sizes do, so a merge's lookups are sequential.

## Under load

The question for a machine with 32 cores: how fast does the index grow in the burst and after it, on a directory and on S3 with 30 ms for each request?
Each row is one run of a 14 s burst and 14 s of normal load, on a Zen 3 with four cores for each server. **All four had 17 to 28% steal, and none held its load.** No answer was wrong.

| Archive, servers | Reads/s | Burst's saved log, MB/s | Index in the burst, MB/s | Largest backlog, GB | Index on that backlog afterwards, MB/s |
|---|--:|--:|--:|--:|--:|
| Directory, 4 | 250,000 | 181 | 55 | 1.9 | 140 |
| Directory, 4 | 162,500 | 183 | 85 | 1.6 | 285 |
| Directory, 4 | 20,000 | 244 | 170 | 1.5 | 240 |
| SeaweedFS, 2 | 20,000 | 160 | 105 | 1.0 | 160 |

Each rate is the saved log minus the growth of the unindexed log, so it counts level 0. In the first two bursts, the workers were 85 to 90% busy. The builders got 0.2 to 0.3 cores, and waited over ten times as long for one.

## What remains

1. **The index trails the burst.** 350 MB/s need 1.7 idle cores for two levels, and 3.5 for five.
2. **Start pages behind runs without images.** In the S3 run, the oldest missing run of level 0 took 7 s once and over 12 s once, while later ones were built. The cause was not traced.
   By the code, it reads its hot pages through every earlier run without images, and `apply_page_changes` reads their blocks again one at a time. Merges and old reads of a hot page share that path.
   Those reads should overlap, and level 0 should read no start page while an earlier merge is due.
3. A segment with a batch of 20 MiB is held whole, beside a job's 64 MiB. Decompressed segments are not pooled. Real WAL was not measured.
