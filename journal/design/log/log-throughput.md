# Log throughput and fan-out

The target is 700 MB/s of 130-byte records on two cores for each replica. All figures are from the `log_throughput`
example on a separate 32-core VM; docs/benchmarks.md has the current ones.

## Roofline

The leader must receive each byte, checksum it, put it into an entry, checksum that, send it twice and write it: five
copies and two checksums. At the profile's cost of about 0.15 cores for a copy and 0.05 for a checksum, that is 0.85
cores at 700 MB/s. Validation takes 0.05. The rest of the measured 1.55 cores is TCP processing and wake-ups for 24,000
appends a second. So two full cores would carry about 900 MB/s, and an overloaded leader reached 863.

## What each change gains

The first version saved 480 to 520 MB/s with 128-record batches, and user-space copies were the top of its profile. Each
row below turns off one change in the final version, with 224-record batches. The three rounds ran one after another.

| Turned off | MB/s | Median |
|---|---|---|
| Nothing | 846, 785, 738 | 785 |
| Sending entries from their own bytes, with the frame's checksum combined from the entry's | 642, 705, 609 | 642 |
| `pwritev` to files in memory, without the aligned copy | 708, 802, 709 | 709 |
| Reserving a large frame's whole buffer at once | 774, 754, 692 | 754 |
| Yielding after 64 KiB of one connection's appends | 817, 825, 733 | 817 |
| Touching new segment files in advance | 802, 838, 756 | 802 |
| All of them | 668, 600, 582 | 600 |

On a busier machine with a newer CPU, the same rounds gave medians of 773, 647, 814, 790, 822, 808 and 737. Only the
first change is clear on both machines. An offered 700 MB/s was saved in all three runs there, at commit p99 of 4.9 to
9.1 ms.

- Yielding gains no throughput. We kept it for overload: at an offered 1,500 MB/s the log saved 863 MB/s with it, and
  without it a follower lost touch with the leader for over 0.9 s (one run each).
- Touching files in advance was a wrong guess, and is removed (the manual's rows after the first were measured with it).
  It did not help a cold start at 350 MB/s either: commit
  p99 was 121 ms with it and 94 ms without, against 4.9 ms when warm. We suspect first-touch page faults in the VM.
- Writing small messages from the thread that produced them takes a lone writer from 0.38 to 0.33 ms a commit.
- Raising glibc's trim and mmap thresholds made no consistent difference. One network thread instead of two saved 320 to
  430 MB/s in the first version.
- Not measured by themselves: inlining the record decoder, and reusing the leader's entry buffers.

## Group commit

Sealing an entry as soon as the previous one commits gives the lowest commit latency, but each commit costs three syncs
and a frame for every worker. At 7 MB/s on a real disk, one run each:

| Minimum interval | Frames a second for each worker | Commit p50 and p99, ms | Cores of all replicas |
|---|---|---|---|
| None | 1,362 | 2.3, 4.1 | 1.69 |
| 1 ms (chosen) | 724 | 3.0, 5.1 | 1.04 |
| 2 ms | 424 | 3.9, 6.4 | 0.73 |

Pacing only the frames would make reads at the newest position wait. Pacing commits holds back the acknowledgement too.
A follower also commits as soon as its own sync completes the quorum, so its frames leave about when the writer's
acknowledgement does: 0.2 ms later at the median, at 350 MB/s.

## Many subscribers

- A commit every 5 ms swamped the slow links of a 900-server test, where read p99 rose to 291 ms. Now one entry is in
  flight at a time in large clusters, so the commit rate follows what the followers can send.
- With 100 servers, each catching up by itself, every one got 20 MB/s and could never rejoin. Nearby subscribers now
  share one read and one split. On one busy machine, 900 subscribers that started 2 to 4 s late at 40 MB/s had a delivery
  delay of 3.5 s at p99.9, which is their own late start.
- We did not build progress on demand. At 350 MB/s each of 1,000 workers has records in every commit, so there are no
  empty frames to save.

What limits it next: one send for each subscriber and commit, about 5 µs. Commit p99 is above 10 ms at 1,000
subscribers. A relay tier, or one connection for each server instead of each worker, would lower that.

## A follower that falls behind at 700 MB/s

In one of three runs at 700 MB/s, a follower stayed behind for over 0.9 s and sent its subscribers away. The guess was
its catch-up path: beyond the leader's 64 MiB cache, it gets 1 MiB for each round trip through a blocking thread.
Commit e122cb3 sent 6 MiB instead. To test it, each replica was paused in turn for 0.2 s during `log_throughput`, on a
separate 32-core VM. The figures are acknowledgement to subscriber p99, two runs each:

| Catch-up message | 500 MB/s | 650 MB/s |
|---|---|---|
| 1 MiB | 186, 199 ms | 201, 210 ms |
| 6 MiB | 203, 200 ms | 847, 460 ms |

The guess was wrong: with 1 MiB the delay is no longer than the pause, and the change made it worse, so it was reverted.
700 MB/s is 84-93% of what two cores for each replica can save, so a stall takes five to thirteen times its length to
make up. Page servers then change to another replica; only the benchmark's subscribers cannot.

## Catch-up reads

A worker that indexed a backlog idled for up to half of the time, but not when all files were in memory (484 MB/s at 485 MB
for each CPU second). The replica read 1 MiB, split it, queued it, and only then read again. Now a task reads up to 4 MiB ahead.

The second guess was the worker's pacing of its own journal writes, so the same runs varied its target queue delay.
`stages --stages index --data 300MB` on a 4-core VM, variants in turn, in MB/s:

| Queue delay | Without read-ahead | With read-ahead |
|---|---|---|
| 0.5 ms | 389, 431, 299 | 488, 557, 430, 482, 386 |
| 1.5 ms | 355, 261, 353 | 486, 484, 647, 430, 74 |
| 5 ms | 386, 75, 355 | 643, 357, 557, 164, 643 |

Read-ahead raises the median from 355 to 484 MB/s. The queue delay has no resolved effect, and is unchanged. The three
slowest runs also needed three to four times the CPU for each record. On a machine whose disk and cores were busy,
read-ahead gained nothing (431, 301, 277 against 389, 388, 390). There the worker's socket held 5 MB of unread frames,
so it was not waiting for the log.

An entry that crosses the end of a read was read again whole. Now only its remainder is. That was not measured by itself.
With both changes and a faster store, a separate 32-core VM indexed 641, 647 and 644 MB/s with `--data 600MB`.

## Three runs of each configuration

These figures are from a separate 32-core AMD EPYC VM, with three replicas on two cores each and their directories in
memory. 48 writers append 130-byte records. 16 subscribers on the followers receive each record twice, and check the page
and position of every one. `a / b / c` are three runs, each after a 3 s warm-up, and the cores are their median. The VM's
host was contended during the second.

```sh
cargo run --release -p surgepage-log-server --example log_throughput -- --seconds 4 OPTIONS
```

| Options | Saved MB/s | Commit p99, ms | Acknowledgement to subscriber p99, ms | Leader and follower cores |
|---|---|---|---|---|
| `--batch-records 224` | 840 / 575 / 784 | 6.3 / 10 / 6.6 | 25 / 8.7 / 7.4 | 1.6, 1.3 |
| `--batch-records 32 --in-flight 8` | 650 / 411 / 623 | 4.4 / 7.5 / 4.5 | 2.8 / 4.3 / 2.7 | 1.5, 1.1 |
| `--batch-records 224 --data-directory .` (one shared disk) | 564 / 295 / 595 | 8.5 / 17 / 8.3 | 2.9 / 6.2 / 3.0 | 1.1, 0.9 |
| `--rate 350 --batch-records 112` | 350 / 350 / 351 | 4.8 / 9.2 / 4.8 | 1.3 / 2.5 / 1.1 | 1.0, 0.7 |
| `--rate 700 --batch-records 224` | 698 / 700 / 696 | 6.6 / 22 / 11 | 2.2 / 4.0 / 4.8 | 1.4, 1.1 |
| `--writers 1 --in-flight 1 --batch-records 4 --subscribers 2` | 2 / 2 / 2 | 0.44 / 0.46 / 0.47 | 0.13 / 0.13 / 0.12 | 0.8, 0.5 |

With `--rate`, commit latency includes up to 1 ms of the load generator's timer.
