# The independent check of the promises

The checker and these runs were written and run by a model that wrote no server code. Current figures are in
`docs/fault-and-scale-runs.md`.

## Random faults on one machine

`faults/mixed.toml` passed at the first attempt, so it was too gentle to find anything. A
throwaway script then drew 30-second workloads (record sizes, skew, images, hot pages, lag bounds of 4 to 200 MB, one
or two copies, three or five replicas, with and without an archive) and about 14 overlapping faults for each.

| Round | Runs | Wrong pages or lost records | Other findings |
|---|---|---|---|
| First | about 200 | 0 | The first four below, in about 40% of the runs |
| After the first fixes | 84 | 0 | None |
| On commit 26cadb8 | 48, and 5 seeds that had failed | 0 | The last one below, once |

| Finding | Outcome |
|---|---|
| A rebuilt copy refused positions inside `history` as too old while the other copy was down. | Fixed |
| A copy that was catching up passed `max_apply_lag` by up to one frame. | Fixed |
| Memory reached 208 of 134 MB after a restart with very hot pages. | Fixed: replay copied a whole chain |
| Memory passed its limit after a partition healed, and while catching up an image-heavy log. | The same seeds pass now |
| Just after a wipe, a status sample can show received - applied above the bound (5.5 of 4 MB, with one copy). | A worker with nothing pending took its next frame whatever it spanned, and with few shards loaded a frame spans megabytes. Frames are now indexed in parts of a quarter of the bound. |

Wrong guess: restarted page servers failed with "Address already in use", and io_uring's teardown was blamed. Those
VMs' ephemeral ports start at 16384, inside the range from which local clusters picked ports. Ports now come from below
`ip_local_port_range`. One failure was the harness's own: two overlapping faults changed one node's disk at once.

## Real machines

The check on 15 machines passed twice: on commit 4a26656 with about 37 randomly drawn faults (4.7 million pages), and on
26cadb8 with one or more of each kind, most on random targets (3.1 million pages).

A 20-minute rehearsal on 11ef566 (16 machines, TLS, S3, four one-worker servers at 8,000 reads a second each, 10 MB/s,
one power loss) gave 40 million right pages, no failed read and level memory, but did not hold: read p99 was 22 ms, and
one server on a contended host caused 366 s of pushback while its worker averaged 60% busy. A third of its reads waited
for the disk, and oldest-first replay got 16 s of CPU. It was not repeated on a later commit.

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
