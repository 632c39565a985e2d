# Fewer disk bytes: two designs that are not built

## Problem

The test disk sustains about 0.5 GB/s of writes. Month-end's burst at full load writes, for each log byte and both copies:

| Purpose | 105 GB bound | 500 GB bound |
|---|--:|--:|
| Images | 13.6 | 0.9 |
| Journal and commits | 2.2 | 2.0 |
| Runs | 2.0 | 1.8 |

The figures here come from single runs of 0.2.0 behind an emulated device, and from a model of it. Neither design below was built.

## Packed, compressed images

With half-size images the model holds 1.30 times the load with the 105 GB bound, and 1.16 times with 500 GB.

| Single PostgreSQL pages, rounded up to 512 bytes | LZ4 | us to compress; decompress | zstd 1 | us |
|---|--:|---|--:|---|
| Orders with random text | 0.73 | 8; 2 | 0.55 | 24; 10 |
| A payment ledger with UUIDs | 0.57 | 9; 3 | 0.43 | 23; 11 |

Rounded up to 4 KiB, LZ4 saves only 7%, so images must be packed. It also doubles the CPU time of an image, so it pays only while the disk is the limit.

| Part | Design |
|---|---|
| Location | `Content` is a 32-bit slot and a 32-bit checksum, and must stay 8 bytes without a shorter checksum. So a slot stays the unit of allocation, and a *group* of up to 16 adjacent slots holds several images behind a directory. `Content::slot` names the slot in which an image starts. |
| Finding an image | Each packed slot begins with the offsets and checksums of the images that start in it. The checksum selects the image, and is verified after decompression, so a lost or misdirected write is detected as it is now. |
| Packed or raw | An incompressible page keeps a raw slot and pays nothing. A reader tries the raw checksum first. An image that crosses into the next slot needs a 16 KiB read, which one bit of `slot` can announce at the price of a 16 TiB limit. |
| Freeing | The allocator's bit for each slot becomes a count of live images. Recovery derives it from the catalog, as it does the bits. |
| Fragmentation | A slot is free only when its last image dies. Two or three images share one, so the existing streams by lifetime may suffice. This is the main risk, and the first thing to measure. |
| When | A `StorePolicy` field, from the disk's busy fraction. Skip a file for a while after several incompressible pages. |
| Upgrade | Raw slots stay valid, so only the manifest's format version changes. |

## A journal without records

Each record is written to the journal when it is indexed, and again to a run for history or by compaction. Without the first copy the model holds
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
