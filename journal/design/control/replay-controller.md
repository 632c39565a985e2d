# The replay controller

**Problem.** Choose how much background replay runs, so that reads stay fast, writers see no
pushback at rated load, and few page images are written. This is the first release's policy.
deadline-replay.md has its successor, and
../../measurements/policy-comparison.md the comparisons of policies.

Figures are from 8-core VMs on shared hosts, at `--scale 0.02` without an archive, and are single
runs unless stated. Host noise moved p99 between 1 and 8 ms for the same code (correlation with the
client's send delay: 0.89 over 43 runs). So latency effects under about 3 times are not resolved;
lag and image counts are.

## Pace in log bytes

A budget of ingest rate times cost makes the lag depend on the cost estimate, and the cost per log
byte differs 100-fold between page images and small records. A cursor that moves in log bytes needs
no such estimate. Costs only spread the work between updates.

## Each mechanism by itself, first version

| Removed or changed | Workload | With it | Without it |
|---|---|---|---|
| Chain limit | hot-page | hot page p99 2.3, 4.5 ms | over 1% of reads time out |
| Chain limit of 100 us or 1 ms instead of 250 us | hot-page | 1.4, 2.3 ms | 1.9 ms and 5 points more CPU; 3.4 ms |
| Awaited chains first | overload, onset | worst window 5 ms | 483 ms (older build, another VM) |
| Batched starts of oldest-first replay | pulse, saturated | 7.2, 5.3, 7.8, 6.0 MB/s | 6.4, 4.6, 7.6, 5.7 MB/s |
| Peak factor | pulse-sweep | peak lag 58% | 75% |
| Age limit | month-end, `normal` | 4,700 images | 1,700, and records stay pending longer |
| Reads before replay | month-end | p99 1.0 to 5.8 ms | 3.8 ms with a paced budget; 643 ms with `eager` |
| Quantum of 100 us instead of 2 ms | month-end | as above | 6.0 ms, not resolved |
| Quantum of 100 us instead of 300 us | pulse, saturated | 1.3 to 16 ms | 22 to 1,229 ms, since reads get 40% of the core |
| Limit on the disk queue | month-end | as above | 3.2 ms, not resolved |
| CPU and disk budgets, cursor kept | month-end, uniform-writes | | no resolved change in p99, lag or images |

## Each input by itself, first version

On month-end.toml at `--time-scale 0.025`:

| Input removed | Replaced by | Peak lag | Images in `normal` | All images |
|---|---|--:|--:|--:|
| None | | 58% | 4,700 | 479,000 |
| Ingest rate | CPU share proportional to the lag | 82% | 10,600 | 619,000 |
| Backlog | A gain of 1 | 88% | 26,400 | 450,000 |
| Reads that waited | No guard | 51% | 4,750 | 500,000 |

The first three ran on a host that was slow at the time. On a faster one, both variants held the lag
at 14% and wrote 60 to 80% more images: without either input, the lag depends on the machine.

The guard trades up to 7 points of lag for 4 to 12% fewer images while reads wait. It showed no
latency gain, on the slow disk either. Part of the reason was a bug: the peak factor rose with a
steady lag too, and cancelled the guard at a lag of 54%.

## Each mechanism and input by itself, second version

These runs had the archive, and each row's variants alternated on one VM. `guard` fell to 0.4.

| Removed or changed | Workload | With it | Without it |
|---|---|---|---|
| Disk budget that rises to 1.5 ms | month-end, slow disk | no pushback in 4 runs | 10, 18, 20 and 22 s of pushback in 39 s |
| Memory for records as a bound | small-memory, slow disk | p99 2.3 ms, no slow window, 619,000 images | 4.7 ms, 44 of 60 slow, 387,000 |
| The same, on a host that was slow then | | 15 ms, 24 slow; send delay 1.7 | 6.2 ms, 52 slow; send delay 0.7 |
| Longest chain first, with the new hot page limit | overload at 28 us | worst window 4.9 ms | 36 ms (the first version) |
| Limit on pending redo | heavy-overload | `saved_rate_cv` 0.21, 0.25 | 0.30, 0.31; see pushback.md |
| CPU budget, cursor kept | month-end, also on the slow disk; pulse | | no resolved change in 7 runs |
| Peak factor | pulse-sweep | peak lag 74%; send delay 1.8 | 67%; send delay 0.7, so not resolved |
| Ingest rate (a CPU share proportional to the lag instead) | month-end | 7,000 images in `normal`, 675,000 in all | 17,000 and 22,000; 997,000 and 1,243,000 |
| Backlog (a gain of 1) | month-end | as above | 43,000; 1,115,000 and 1,159,000 |
| Reads that waited | pulse | 371,000 images, lag 64% | 387,000 images, lag 51% |

- **The CPU budget** gains nothing by itself. It stays because `fixed`, `weighted`, the
  `max-replay-share` override and snapshots need the same token bucket and figure.
- **The guard** saves images and no latency. At 0.4 it took the lag to 71-82% on pulse.toml, against
  59-77% for `age`, so it is now 0.7. A worker that is really at its capacity needs no guard to use
  more lag: the lag rises by itself, and smooth writers see no delay below about 85%.
- **The disk budget in operations a second** never changed anything, and was removed.
- **A disk budget of 0.25 ms while reads wait** looked like 25 to 40% less p99 in two runs. In three
  alternating pairs it gave 2.8, 2.2 and 1.5 ms against 2.0, 1.9 and 1.3, in step with the send
  delay, and 3 to 8 points more lag. It is the commit "Answer waiting reads with a shorter disk queue
  instead of more lag". A constant 0.25 ms caused 11 s of pushback on uniform-writes.
- **Write buffers** raise the disk budget by reasoning only. No run isolates it.

## Tuning the baselines

One run each of 25 s of the fast pulses of pulse.toml:

| `weighted`: ingest, lag, waits | Read p99, ms | `fixed` | Read p99, ms | Pushback |
|---|--:|---|--:|--:|
| 0.35, 0.35, 0.3 | 7% failed | 0.1 | 1.1 | 16 s |
| 0.35, 0.35, 0 | 52 | 0.15 | 2.5 | 10 s |
| 0.2, 0.2, 0.05 | 126 | **0.2** | 15 | |
| 0.1, 0.4, 0.1 | 109 | 0.25 | 41 | |
| 0.1, 0.4, 0 | 27 | 0.3 | 38 | |
| **0.1, 0.5, -0.1** | 7.2 | | | |

A positive weight on waiting reads is positive feedback, since the share runs ahead of reads.

## Wrong guesses

- **Memory as backlog.** Counting all pinned memory made replay eager, because the index alone is 12
  to 39% of it. Only use above 50% counts now.
- **Acting on the peak backlog directly** kept replay unlimited for 10 s after the preload. The
  `normal` phase then wrote 77 to 89% of `idle`'s images on uniform-writes. With a bounded factor,
  and estimates that reset when nothing is pending, it writes 18%.
- **The cost estimate after a preload** was so low that the budget stayed at 2% for the first second
  of a burst. The budgets now open when replay trails the cursor.

## Slow windows that were not the controller

| Symptom | Cause |
|---|---|
| p99 of 4 to 20 ms until memory stopped growing | The first touch of a huge page takes 6 ms in these VMs. |
| One of two page servers about 35% slower | It was pinned to the CPU that takes the disk's interrupts. |
| One disk write for each image | Reserved blocks made the file system look full, so the store kept no spare slots. |
| One stall of 13 ms about 2 s after a preload | The first checkpoint expired one file size change for each preloaded page, in one step. |
| Disk reads of 4 to 6 ms in the first 5 s | Discards of surplus log segments; see ../store/disk-scheduling.md. |
| 10 to 35 ms in the first window of most runs | New connections grew the descriptor table, which waits for an RCU grace period. |

## A slow disk with a backlog larger than memory

A 20-minute run on real machines had 365 s of pushback from one server with a slow disk, whose
oldest-first replay got almost no time. A local run shows the same symptom: 10 MB/s on 100,000
pages, a bound larger than memory, and 3 ms added to each disk operation. Replay of pages whose
records leave memory holds all 32 task slots, and each image costs about 5 disk reads.

| Change | Saved MB/s | Read p99, ms |
|---|--:|--:|
| None | 7.7, 8.0 | 20, 16 |
| Separate task slots for oldest-first replay | 7.4 | 338 |
| A floor of 20 background disk requests above 70% of the bound | 8.1 | 15 |
| Both | 7.4 | over 1% time out |

Neither was kept. The first takes the disk from the replay that keeps chains in memory, so readers
then fetch records one by one. The second gained 1% here, where latency is constant.

There were three causes. Replay waited for half of the bound although records left memory long
before. The delay-based disk window falls to three requests on a device whose latency varies by more
than its target. And the causes of replay shared their task slots. Memory is now a bound, the target
rises with the backlog, and each cause has its own slots. Writers are still not limited by records
that leave memory: a disk that cannot keep up makes reads slower until the lag bound acts.

## Open

- pulse.toml's first window had 4.5 ms from disk waits on an idle machine. Two traced starts on
  another machine had worst windows of 2.2 and 2.5 ms. With equal I/O, the device's slowest reads took
  about 0.8 ms in one and 2.3 ms in the other, so the host may still be writing back the preload.
- overload.toml had 8 windows of 4 to 29 ms in its last run there, and one of 22 ms with the first
  version. A profile of another run showed no pause of the worker above 5.3 ms. The cause is unknown.
- Read p99 under CPU overload was suspected to have risen between a448af9 and ffef6f0. Those commits
  were not compared. On an idle machine it was 0.95 ms with the first version and is 1.1 ms now.
- With `lazy`, hot-page.toml reached 1.14 times the memory limit while reads were timing out.
- On the VM of the controller figures of 0.1.0, hot-page.toml had two slow windows, and overload.toml at least 12 of its 15 in the
  first 20 s. Commit p99 was also higher in those phases while the clients' send delay stayed at 0.07 ms, which points to the disk after the preload.
  It was not traced. pulse.toml ran there while the VM's CPUs waited 137 s for the host, and was not repeated on a disk.
