# Fewer disk bytes

## Problem

The test disk sustains about 0.5 GB/s of writes. Month-end's burst at full load writes, for each log byte and both copies:

| Purpose | 105 GB bound | 500 GB bound |
|---|--:|--:|
| Images | 13.6 | 0.9 |
| Journal and commits | 2.2 | 2.0 |
| Runs | 2.0 | 1.8 |

The figures here come from single runs of 0.2.0 behind an emulated device, and from a model of it.

## Packed, compressed images

With half-size images the model holds 1.30 times the load with the 105 GB bound, and 1.16 times with 500 GB.

| Single PostgreSQL pages, rounded up to 512 bytes | LZ4 | us to compress; decompress | zstd 1 | us |
|---|--:|---|--:|---|
| Orders with random text | 0.73 | 8; 2 | 0.55 | 24; 10 |
| A payment ledger with UUIDs | 0.57 | 9; 3 | 0.43 | 23; 11 |

Rounded up to 4 KiB, LZ4 saves only 7%, so images must be packed. The catalog has 32 bits for an image's address and 32 for its checksum, and neither
may grow or shrink.

| Question | Choice | Rejected |
|---|---|---|
| Address | The 4 KiB block in which the image starts, and whether it has a second one. An image that would need a third starts a new block, so no read is longer than a raw one. | A slot with a directory: 57% of the reads would be 16 KiB, which costs a modelled device what the writes save. An exact offset leaves 512 GiB for each worker. |
| Finding it in the block | Its header has its checksum, at a multiple of 128 bytes. The writer starts a new block if any earlier such offset has those bytes, so the first match is always right. Identical pages therefore take a block each. | Trying each match: a page's contents could imitate its neighbor. |
| Freeing | A slot counts its images, in one byte. Recovery derives the counts from the catalog. | Allocating blocks: a hole of one block is useless to a 4.7 KiB image. |
| Incompressible pages | They are raw, in streams of their own. After four in a row, attempts back off to one page in 256. | A table by file |
| When | `compress_images`, off by default | The disk's busy fraction does not tell a limit on bytes from one on operations. |

### Measurements

The ledger has 1.5 million accounts and 2.5 million entries, with UUIDs, random amounts and two more indexes: 650 MB. Each of 800,000 transfers updates one
account and inserts two entries, with `full_page_writes = off`. The runs are `month-end.toml --capture DIR --scale 0.04 --time-scale 0.025 --data-scale 0.00022`
on a real disk, one each. Other programs kept the disk and the CPUs busy, and both runs had pushback, so only the ratios count. Every answer was right.

| Burst | Raw | Compressed | Ratio |
|---|--:|--:|--:|
| Bytes written for each image, with the journal and the runs | 9,316 | 6,923 | 0.74 |
| Bytes read for each image | 10,416 | 9,363 | 0.90 |
| Disk operations for each image | 0.61 | 0.55 | 0.91 |
| Peak size of the files, GB | 6.0 | 4.4 | 0.73 |
| Busy CPU time of the page servers, us for each image | 31 | 48 | 1.55 |

So a disk that limits written bytes should hold about 1.35 times the load, at 17 us more for each image. That is extrapolated.

Generated pages are incompressible. With compression on, their burst wrote the same 194 MB/s, on 0.94 busy cores against 0.95.

The feared fragmentation did not appear. After eight uniform rewrites of pages that compress to 0.55, the slots in use were 0.96 of the raw ones and the
written bytes 0.60. So compression saves space only for images that die together, such as history.

## A journal without records

This is not built. Each record is written to the journal when it is indexed, and again to a run for history or by compaction. Without the first copy the model holds
1.04 times the load with the 105 GB bound, and 1.12 times with 500 GB.

| Part | Design |
|---|---|
| Checkpointed position | It becomes the received position at the start of compaction's last complete cycle, since every older record is in a run or a version. The log must retain that cycle. |
| Restart | The store subscribes from that position, and skips each record that is not newer than its page's `newest`. The check for two changes at one position must then apply only past the manifest's received position. |
| Truncations and file sizes | They stay in the journal, so indexing them again must change nothing. This is the hard part. |
| Reads | They are refused until the store has passed the manifest's received position, because the catalog is a mixture of positions until then. |
| Pacing | Compaction is paced by the journal's growth, and must be paced by indexed bytes instead. |

The cost is the restart: up to 1 GiB of each worker's records come from the log and not from the local disk, and the log reads all shards' records to
find them. A worker of a 16-worker cluster with two copies would have it scan 8 GiB, against a recovery target of 5 s. A shorter cycle writes more runs, which cancels the gain.
So build it only together with a log that can serve one worker's records without a scan.
