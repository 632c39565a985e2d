# The independent check of the promises

The checker and these runs were written and run by a model that wrote no server code. Current figures are in
`docs/benchmarks.md`.

## Random faults on one machine

`faults/mixed.toml` passed at the first attempt, so it was too gentle to find anything. A
throwaway script then drew 30-second workloads (record sizes, skew, images, hot pages, lag bounds of 4 to 200 MB, one
or two copies, three or five replicas, with and without an archive) and about 14 overlapping faults for each.

| Round | Runs | Wrong pages or lost records | Other findings |
|---|---|---|---|
| First | about 200 | 0 | The first four below, in about 40% of the runs |
| After the first fixes | 84 | 0 | None |
| On commit 26cadb8 | 48, and 5 seeds that had failed | 0 | The fifth one below, once |
| 20-second runs on ccdae76, real disks | 116 | 0 | None |
| On 55be5e1, where copies first took their history along | 28, and 17 of `promise_check` | 0 | The last one below, three times |
| After its fix, up to 148bd6c | 187, and 54 of `promise_check` | 0 | None |
| From 3334c8f to 9e47465, after the changes to epochs, sessions and log sources | 95, and 27 of `promise_check` | 0 | None |

| Finding | Outcome |
|---|---|
| A rebuilt copy refused positions inside `history` as too old while the other copy was down. | Fixed |
| A copy that was catching up passed `max_apply_lag` by up to one frame. | Fixed |
| Memory reached 208 of 134 MB after a restart with very hot pages. | Fixed: replay copied a whole chain |
| Memory passed its limit after a partition healed, and while catching up an image-heavy log. | The same seeds pass now |
| Just after a wipe, a status sample can show received - applied above the bound (5.5 of 4 MB, with one copy). | A worker with nothing pending took its next frame whatever it spanned, and with few shards loaded a frame spans megabytes. Frames are now indexed in parts of a quarter of the bound. |
| A rebuild that was interrupted logged "loaded shards" and never served them. With both copies wiped, 474 shards stayed unavailable. | Fixed: a shard whose history was being copied was not dropped for the retry |

`bench` exercises only shared writers and page reads. Listing the documents' promises showed that fencing, conditional
appends, the meaning of each refusal, subscriptions, truncation, file sizes, leases and the order of
`get_saved_position` had no check from outside. `python/promise_check` covers them with a replay of its own. Its runs
add drains, wipes of every page server, and a `retention` of 2 s. Two of its reported hangs were false: the wheel was
older than a change to the shard map's encoding.

Wrong guess: restarted page servers failed with "Address already in use", and io_uring's teardown was blamed. Those
VMs' ephemeral ports start at 16384, inside the range from which local clusters picked ports. Ports now come from below
`ip_local_port_range`. One failure was the harness's own: two overlapping faults changed one node's disk at once.
So was a later "Address already in use": the script restarted the nodes of a `dev` cluster without reserving their ports.

## Epochs, upgrades and slow links

Neither checker injects these, so throwaway scripts drove `promise_check`'s history and checks through them, on four
commits from 3334c8f to 9e47465. No run had a violation.

| Scenario | Runs |
|---|---|
| Two log disks are lost under eight writers, and `force-recover` continues from the third. Obsolete log and page server disks then return four times, with or without their marks, while another replica is killed. Only batches past the accepted position may be missing. | 29 |
| The same after a start from empty disks, with writers that still hold sessions of the lost log. | 14 |
| An upgrade from 335ba5a under load, mostly with that commit's client, and then a `restore` of a random position: one node at a time (10), after SIGKILL of all (4), or with random kills that switch between both versions (4). | 18 |
| Links from log replicas to page servers are stalled or limited to 0.2-0.6 MB/s, while one node at a time is down. Pushback must end afterwards. | 12 |

The last one showed that a client of 335ba5a could not parse the leader's status during pushback by receive lag.
00bb551 fixed that.

## Can the checkers fail?

`promise_check` reported each of nine alterations of a recorded history: a wrong page, a stale page, a wrong file size, a lost
last batch, a gap, a repeat, a saved batch marked as refused, a broken condition and a write after a fence. `surgepage check`
reported each of six alterations of the example history in `docs/workloads.md`, which between them raise all four of its counts.

## Real machines

The check on 15 machines passed twice: on commit 4a26656 with about 37 randomly drawn faults (4.7 million pages), and on
26cadb8 with one or more of each kind, most on random targets (3.1 million pages).

A 20-minute rehearsal on 11ef566 (16 machines, TLS, S3, four one-worker servers at 8,000 reads a second each, 10 MB/s,
one power loss) gave 40 million right pages, no failed read and level memory, but did not hold: read p99 was 22 ms, and
one server on a contended host caused 366 s of pushback while its worker averaged 60% busy. A third of its reads waited
for the disk, and oldest-first replay got 16 s of CPU. It was not repeated at that size.

The check passed again on 148bd6c, and the rehearsal was repeated on 26f0e03. Steps of 40 s on ccdae76 first showed that
these machines replay a 22nd of the rated load for each server without pushback, but 20 minutes of appended pages fit
their disks only at a 40th. Mistake: the client machines were then cut from four cores to three to save machine time.
They saturated, and issued reads 5.8 ms late at p99, against 1.3 ms in the steps. That probably explains 45 ms against
12 ms at the same load, but the hosts and the commit differed too.

On 638528e the check passed a fourth time, and two rehearsals ran side by side, with clients at about half of their CPU.
To fit a sixteenth of the rated load, one worker in four went on the machine's second file system, a loop device. A short trial
saved all of its log that way, although its pushback already named that worker. In the full run, on other hosts, that worker
limited writers to 73%. Fewer appended pages on one file system would have been the better departure.

When the other server was killed there, 20,640 reads failed. 9,314 of them were refused as not yet received, while the apply
lag was at its bound. `../design/control/receive-lag.md` has the cause.

On 9e47465 the check passed a fifth time, now with exports from the archive and with overlapping faults. In the overlap,
one page server was cut off from the log's majority, one had a slow disk and one lost power, so some shards had no healthy
copy and their reads failed. The log had no majority for 5 s. Reads stopped failing within a second of the partition's end.

Limits of that run: a power loss on these machines keeps `/dev/shm`, so replicas restarted as `proven`, and only the runs on one
machine cover a lost mark. Apply lag stayed below its bound, so only those runs, with bounds from 4 MB, test P4 at the bound. P4 and memory
are read from the nodes' own status. All records were native; no PostgreSQL ran.

## Repeated bursts

Nine bursts on ccdae76 peaked at 181.5 of 194.2 MB and looked level. Eighteen on 26f0e03 did not: a page server's peak
went from 173 to 185 MiB, with a constant index and cache. It stayed at 156 to 160 MiB over 20 short bursts on tmpfs
without an archive, while a rehearsal server went from 577 to 590 MiB in 20 minutes.
The cause was heap fragmentation: see `../design/store/page-server-memory.md`.

## Scale-out

- One-core servers at 2,500 reads a second gave p99 of 17 ms at the floor and 37 ms in the burst; at 1,000 reads, 8 and
  10 ms. The page server used 11% of the core there, and the tunnel and the VM's agent 30%. The 10- and 100-server runs
  therefore used two-core machines.
- With 100 servers, a fast preload pushed every subscriber off the live tail. Each then re-read the log by itself at
  about 20 MB/s, so a higher log rate could never have been caught up. Nearby subscribers now share those reads.
- 900 processes on 10 machines had a burst p99 of 291 ms at 2 MB/s, against a floor of 21 ms, with 2.9 cores of log
  replicas. After commits became self-clocked in large clusters, 879 machines at 5 MB/s had 94 ms and 1.0 core. The two
  runs differ in too much to call that the change's own gain.
- With hundreds of nearly idle servers, replay writes almost one image for each record. That costs 60 to 80 bytes of
  disk writes for each log byte, but only at a load where the disks have nothing else to do.
- Each of the 48 four-core client machines checked its 6 million reads against all 324 million records. The first took 105-110 s.

A run with one copy and no archive stopped accepting writes for good after 14 GB. That is by design: without an archive
the log is trimmed only behind two copies, so it filled its disk.

## The mixed schedule on one machine

```sh
surgepage bench workloads/month-end.toml --output results --scale 0.02 --time-scale 0.1 --faults faults/mixed.toml
```

One run on 8 cores and the disk of a busy 32-core AMD EPYC VM. It had three elections, one for each fault that hit the
leader. 38 reads failed, all while every node was down.

| Fault | Writes stopped for | Recovery |
|---|---|---|
| Kill the log leader | 0.28 s | 0.2 s |
| Pause a page server | 0 | 0.1 s |
| Partition the log leader | 0.45 s | 0.1 s |
| Roll a follower's disk back, with a reboot | 0.01 s | 0.3 s |
| Kill every node for 1 s, with a reboot | 1.25 s | 0.9 s |
| Wipe a page server that holds 6 GB | 0.21 s | 55 s |

[Benchmarks](../../docs/benchmarks.md) has `faults/restart.toml` and the loss of a server.
With `--copies 1`, that restart failed 9,218 reads, all scheduled while the only copy was down, and recovery took 0.5 s.

## The promises on 13 machines

[`init-bench`](../../docs/workloads.md#real-machines) with `workloads/promises.toml --scale 0.75 --time-scale 0.8 --data-scale 0.75`:
three log replicas, six page servers, three client machines and an S3 server, each with 2 or 3 cores, with TLS, at 10.5 MB/s
and 7,500 reads a second for 336 s. A second cluster on the same machines ran [`promise_check`](../../docs/testing.md). One run,
with 17 faults from outside the processes, 6 of them on random targets:

- power losses that drop unsynced writes, but keep the high-water mark: of one node, and of all nine within a second;
- pauses, and disks limited to 200 operations a second;
- one-way and two-way partitions;
- the replacement of a page server and of a log replica by an empty machine;
- four faults at once, which hit two log replicas and three page servers.

| Promise | Evidence from the clients | Result |
|---|---|---|
| No saved record is lost | Every page read back from every copy | 0 of 21.4 million records lost |
| A batch is saved once, whole and in its writer's order | The positions of 2.7 million appends | No gap, overlap or reordering |
| A page is exact | Every returned page against the replay | 0 of 3.2 million wrong |
| A future position is refused, never answered early | 15,444 refusals | 0 wrong. 8 came late, and 316 of 24,913 such reads failed |
| Positions inside `history` or a lease stay readable | Reads up to 5 s old, and 23 leases held for five times `history` | None refused as too old |
| A refused batch is not saved, and fences and conditions hold | 95,764 saved and 42,546 refused batches of 1,019 writers, against a subscription | No violation |
| A subscription returns each batch once | The same | No gap or repeat |
| File sizes are exact through truncations | 15,133 sizes against the replay | 0 wrong |
| The archive gives the pages of a past position | `export` of three positions against the replay | 0 of 1,200 wrong |
| Apply lag is bounded | Status, every 100 ms | 209 MB of 300 MB |
| Memory is bounded | Status | 142 MB of 159 MB |
| One failure fails no read | Failed reads by second | None. 25,351 failed in the power loss of every node, and 9,057 in the four faults at once |

No run in the last two sections or in the [rehearsal](rehearsal.md#the-rehearsal-on-three-page-servers) returned a wrong page or lost a record. The machines were small cloud VMs on
shared hosts, whose speed differs by up to a factor of two. Their traffic went through user-space tunnels on their own cores, with a
round trip of at least 2 ms.

## After relays, forwarding, the lookahead and the node page cache

Throwaway scripts drew 44-second workloads with leases and reads after writes, and up to 15 overlapping faults, or about
60 for clusters of 105 to 124 servers on one 8-core machine. Four runs used `mixed.toml` or `gray.toml` instead.

| Build | Runs (large ones) | Pages | Wrong pages, lost records or crashes |
|---|---|---|---|
| Release, shortly before d97e222 | 47 (4) | 11.9 million | 0 |
| Debug, 497d3db; a slightly later release build for the large ones | 21 (4) | 5.2 million | 0 |
| Release, shortly before 61cfe79 | 14 (2) | 4.5 million | 0 |

- Six rolling upgrades from 2a70dea, each under an old and a new client, gave 2.8 million right pages and no failed read.
- Four PostgreSQL runs with 2 to 4 MB of shared buffers mixed transfers, truncations, vacuums, page server crashes and a
  promotion. Scans and `amcheck` found nothing. Nodes' tables agreed in 11 comparisons; a recovery conflict cancelled one query of the twelfth.
- Fixed: in 3 of about 30 runs, a deposed leader briefly reported healthy servers as `page_server_ahead_of_log`, and
  advised emptying their disks. A leader now commits an entry before it reports that.
- Open: with both copies of a shard lost, the load from the archive began 40 s after the wiped server's restart, not after
  the 20 s of `rereplication_timeout`. Each batch that a peer provides restarts that timer.
- Open, from reading only: the replay budget does not count a loaded shard's deferred records, and they wait for every due
  page. Such a shard may become readable late, on an idle worker as well as on a saturated one.
- Mistake: the first large clusters had four cores, and three of them also lost 6 to 10 disks. Those three saved little
  in some phases and needed up to 103 s to recover. The causes were not separated.
