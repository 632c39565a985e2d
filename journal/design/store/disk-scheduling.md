# Keeping background I/O out of the way of reads

## Problem

Replay, the journal and snapshots do most of a page server's I/O. A read that queues behind them at the device cannot be reordered any more.

## Options

| Option | Verdict |
|---|---|
| A fixed queue depth | Right for one device only. A depth of 32 is 0.4 ms on this disk, and 10 ms on a 3,000 IOPS volume. |
| A rate from a probe at start | Wrong as soon as other processes share the device, as five do in the reference run. |
| **A delay-based window** | Chosen. It grows while latency is within 0.5 ms of the smallest recent latency, and shrinks otherwise. Processes that share a device share the target. |

The first two were rejected by reasoning, not built.
A standing queue would become the new minimum, so the window drops to a quarter once a second. Its unit test runs four simulated devices, from 80 us to 3 ms of latency, and requires over 90% utilization with a mean queue under 0.75 ms.
In a block trace of the reference run, the device's read p99 was 0.4-0.9 ms in every second.

On tmpfs, io_uring hands every operation to a kernel thread, so the worker copies inline there: 2.8 us for a page.

## Removing files

The first seconds of the reference run had windows of 11-38 ms, long after the page faults were fixed.
The test file system is mounted with `discard`, and unlinking one 16 MiB file took 3.4-3.8 ms. Truncating it in steps of 1 MiB took 0.3-0.5 ms a step.
When the archive catches up after a bulk load, every log replica removes its surplus segments at once, so they now go through `remove_file_gradually`.
Afterwards the worst second of the first phase was 0.6 ms. That is one run, and the slow ones had other work beside them, so the gain is not isolated.

That was still too fast. In three block traces of pulse.toml on an idle machine, each of the worst 50 ms intervals had disk reads of 3-6 ms and 10-25 MB of discards, from three replicas at about 200 MB/s each.
The steps are now 32 ms apart, unless 128 files wait. In one run each, pulse.toml had slow windows of 5, 5 and 10 ms before, and one of 4.5 ms after, together with another fix.

A later trace of the reference run had 90 discards a second for a minute after the preload. 36 took over 2.5 ms, up to 7.5, and reads waited for them. Two windows reached 2.5 ms.
The pause is now 100 times the last step's duration, from 32 ms to 1 s. Its gain was not measured apart.

## The target is not constant

On a virtual disk whose latency varies by more than 0.5 ms without any queue, the window stays at its minimum of about three requests, and writers get pushback from a mostly idle device.
The controller therefore raises the target to 1.5 ms as the backlog nears pushback. `../control/replay-controller.md` has the figures.

## A long overload on a real disk

Two one-core servers with 1.2 GB of pages were offered 110 MB/s of 3 KB records for 70 s, beside 5,000 reads a second. With the log, the disk wrote 500 to 700 MB/s.
The workers had their own CPUs, but builds shared the disk and the clients' CPUs, so only the latency inside the servers counts. Each build ran once.

| First half; second half | Log saved | Read p99 inside the servers, ms | Slow reads that waited for the disk |
|---|---|---|--:|
| 0.2.0 | 47%; 58% | 6.1; 4.0 | 99,000 |
| With neighbor replay and [the yield](../../bugs/store/bug-saturated-device-blocks-worker.md) | 62%; 52% | 3.3; 4.9 | 39,000 |

So 4 ms is not shown. The next suspects are the target of 1.5 ms, which still applies while reads are late, and the log's writes, which nothing paces.

A later run of 0.3.0 had 650 MB of pages, was offered 200 MB/s for 50 s, and saved 72, with the clients on reserved CPUs too. Builds still shared the disk. No read failed.
The clients' p99 was 18 ms in the first half and 2.4 in the second. Five seconds were over 4 ms, at 9 to 50, and in each the probe outside the servers saw a stall of 14 to 42 ms.
In the other 45 it was at most 3.8 ms. So the steady queue is within the target, and what remains are probably stalls of the whole device. Whether our 500 MB/s or the builds caused them is unknown.
