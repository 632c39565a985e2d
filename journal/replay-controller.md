# The replay controller

**Problem.** Choose how much background replay runs, so that reads stay fast, writers see no
pushback at rated load, and few page images are written. docs/controller.md has the result and the
comparison of policies.

Figures are from 8-core VMs on shared hosts, at `--scale 0.02` without an archive, and are single
runs unless stated. Host noise moved p99 between 1 and 8 ms for the same code (correlation with the
client's send delay: 0.89 over 43 runs). So latency effects under about 3 times are not resolved;
lag and image counts are.

## Pace in log bytes

A budget of ingest rate times cost makes the lag depend on the cost estimate, and the cost per log
byte differs 100-fold between page images and small records. A cursor that moves in log bytes needs
no such estimate. Costs only spread the work between updates.

## Each mechanism by itself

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

## Each input by itself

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
latency gain, on the slow disk either. The budgets and the guard remain because they cannot cause
pushback and the disks here rarely queued; a quiet machine with a saturated disk should decide them.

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
| 10 to 35 ms in the first window of most runs | New connections grew the descriptor table, which waits for an RCU grace period. |

## Open: a slow disk with a backlog larger than memory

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
then fetch records one by one. The second gained 1% here, where latency is constant; it is untested
on a disk whose latency varies. The next step is to treat records that are about to leave memory as
backlog, and to limit writers by them.
