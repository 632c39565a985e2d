# What a read from disk costs

## Problem

Beside Neon with direct I/O, two workers served 56,000 to 65,000 pages for each CPU-second. That was 4.6 to 5.9 times Neon, where
the target is 5. The reads are uniform, and 71% of them miss the cache.

## Profile

| Part | Share of a worker |
|---|---|
| The kernel's direct read, from io_uring to the virtio queue | 39%. A quarter of that is in spin locks: the disk has one queue, which both workers and the interrupt share. |
| `send`, with 3.6 pages in each | 27% |
| Our own code and tokio | 14% |
| The image's CRC, which is the first touch after DMA, and PostgreSQL's checksum | 8% |
| `recv` and epoll | 7% |
| Copies | 6% |

The disk then does 83,000 reads a second. The probe's limit for such disks is about 90,000.

## Attempts

Equal runs differed by 25%, so each variant had a server of its own on the same two CPUs, and the reader took them in turn for 0.5 s.
Each figure is the median of 14 or 20 paired ratios of pages for each CPU-second.

| Change | Ratio by itself | Kept |
|---|---|---|
| io_uring with a single issuer and no index array | 1.02 | No. It needs Linux 6.6. |
| Huge pages for the heap, so that buffers are cheaper to pin | 0.93 | No |
| Cached replies wait for the same send as replies from disk | 1.00 | No |
| A 100 us pause while over 48 reads are at the disk, for larger batches | 1.01, with 16% fewer pages a second | No |
| Prefetching the index for every page of a pipeline, not only for each client's first | 1.00, and **1.12** with all pages cached | Yes |

I had guessed that small batches were the cost. Both workers on one CPU, which the disk cannot limit, served 62,000 to 78,000.

Not built: lending the memory that is reserved for connections to the cache. With this 349 MB limit, it would cut misses to an estimated
60%. On a server of the rated size that reserve is 2% of the memory, so only the benchmark would gain, at the risk of passing the limit.

## The tail under a writer

In a block trace beside builds on other CPUs, the device's read p99 was 1.3 ms and the client's 5.9. Without any writer, the client's p99
was 3.3 ms. Most 50 ms intervals with a slow read had no flush. So this figure follows the VM's other load more than anything that the server does.
