# The method of `bench`

The choices that affect a measurement: CPU assignment, preloading, and the shape of the generated load.
[Load tests](../../../docs/workloads.md) says how to run it.

## What a run does

1. **Start.** Unless `--cluster` names a running cluster, it starts one process for each node. If the affinity mask
   has two CPUs more than there are workers, each page server gets its own CPUs. With six more, so do the log
   replicas and each client thread. A server's memory limit is a tenth of its preloaded data plus 128 MiB a core.
   On tmpfs, the stores and 1 GiB of each log are first written through, since a disk's blocks exist beforehand too.
2. **Preload.** Every page gets an incompressible, valid [slotted page](../../../docs/record-format.md) through the log. The first
   phase starts when every copy has applied all of them.
3. **Phases.** Arrivals are Poisson and open loop: a request is issued at its scheduled time whatever earlier ones are
   doing, and its latency counts from that time. A read is retried for up to 2 s. An append that could not be sent
   within 1 s is dropped and counts as not saved. One that was sent is retried, with the same sequence number, until
   its outcome is known.
4. **Read-back.** Once the shard moves that faults caused have ended, every page is read from every copy at the end
   of the log. About 1,000 to 4,000 pages are also restored from the archive.
5. **Check.** Every answer is compared with an independent replay.

With `--cluster`, the run writes to a new file with a random id and drops that file at the end. Other pages are not
touched. Ctrl-C ends all processes of a local cluster and deletes its data.

With `--capture`, the log is [real PostgreSQL WAL](bench-method.md#load-tests-on-captured-wal).

## The generated load

A workload is written at full scale. `--scale` multiplies its rates, `--time-scale` its durations, and `--data-scale`
its pages and lag bound. The default data scale is the product of the other two, which keeps the records for each
page as at full scale. An omitted key takes its default, not the previous phase's value.

| File in `workloads/` | Load |
|---|---|
| `month-end.toml` | The rated load: 250,000 reads a second, and a 20-minute burst from 40 to 350 MB/s. |
| `month-end-absorb.toml`, `read-after-write.toml` | The same with a bound above the whole burst, and with reads of just-written pages. |
| `overrun.toml`, `small-overrun.toml`, `cliff.toml`, `three-bursts.toml` | A backlog that outgrows memory or the bound. |
| `lease.toml`, `lease-large-records.toml` | A lease through the whole burst, with small records and with records of 4-8 KB. |
| `hot-page.toml` | One page collects costly records while nobody reads it, and then everybody does. |
| `overload.toml` | More log than can be replayed, so that pushback starts and later ends. |
| `pulse.toml` | Writes in pulses near a sampling period, and then in slow waves. |
| `scale-out.toml`, `scale-out-steps.toml`, `rehearsal.toml` | For real machines: a constant load, a rising read rate, and the whole burst. |
| `promises.toml` | Every kind of record and of read, for runs with faults on real machines. |
| The others | Variants that compare [replay policies](../../../docs/controller.md), and a hot page of [PostgreSQL WAL](../../../docs/postgres.md#wal-as-a-record-format). |

| Key | Default | Meaning |
|---|---|---|
| `seed`, `clients`, `pages` | required | `pages` is the preloaded size. Each client has its own connections and its own knowledge of positions. |
| `writers` | `clients` | How many of the clients write. |
| `max_apply_lag` | `"105GB"` | The bound on apply lag. |

| Key of `[[phase]]` | Default | Meaning |
|---|---|---|
| `name`, `duration`, `log_rate`, `read_rate` | required | Offered by all clients together, such as `"350MB/s"` and `250_000`. MB is 10^6 bytes of records. |
| `ramp` | `"0s"` | Linear change from the previous phase's rates, or from 0, inside `duration`. |
| `pulse = { period, duty }` | none | All clients write only during this share of each period, at the same mean rate. The period is never scaled. |
| `record_bytes` | `[60, 200]` | Uniform range of a delta record's size, inside 31 to 8,199. |
| `image_fraction` | 0 | Share of log bytes that are full page images. |
| `append_fraction` | 0 | Share of records that fill new pages at the end of the database. Each writer fills its own. |
| `write_skew`, `read_skew` | 0.9 | Zipf exponent over the preloaded pages, scattered by a permutation. 0 is uniform. |
| `hot_set_seed` | 0 | Selects the permutation and the hot pages. A new value moves them. |
| `hot_set_overlap` | 1 | Share of reads that use the writes' ranking. The rest use an independent one. |
| `hot_pages`, `hot_page_write_fraction`, `hot_page_read_fraction` | 1, 0, 0 | Extra-hot index pages, and their share of records and of reads. Their count is not scaled, but limited to the scaled `pages`. |
| `record_cost`, `hot_page_record_cost` | none | Nominal replay cost of each delta record, such as `"20us"`, at most 1 ms. |
| `read_after_write_fraction` | 0 | Share of appends whose acknowledgement starts an additional read of one record's page, at the batch's end or at that record. |
| `lease` | `false` | Holds a lease from the phase's start to 2 s after its end. A twentieth of the reads ask for a random position since that start. |
| `scan_fraction` | 0 | Share of reads that continue their client's sequential scan, one page at a time, for 1,024 pages on average. |
| `read_lag = [{ lag, weight }]` | all `"0s"` | Age of the requested position. Lags of 10 s or more are scaled. |
| `future_read_fraction` | 0 | Share of reads past the end of the log: half up to 200 ms of log ahead, half out of reach. They are left out of the latency figures. |

Lag `"0s"` is the newest position that the client knows to be saved: that of its last acknowledgement or, after 100 ms
without one, the log leader's answer. A local cluster's `history` is the largest lag plus 1 s, and 2 s more with faults.

A delta record is an "insert or split" with a random key, or with a cost a "compute". Both fold a random value into
the page's digest, so a lost, duplicated or swapped record changes every later version of the page, up to its next image.

An append holds 8 records on average, like a short transaction. Where that would take more than 500 appends a second
from each writer, appends grow instead, as under group commit: to 114 records at 350 MB/s from 48 writers. Sizes are
uniform between half and one and a half times the mean.

## Fault schedule

```toml
[[fault]]
at = "10m"                # from the start of the first phase; scaled by --time-scale
action = "kill"
reboot = false            # true also loses the log replica's high-water mark in shared memory
target = "page-server:0"
duration = "5s"           # until the restart, resume or heal; never scaled
```

| Action | Effect |
|---|---|
| `kill` | SIGKILL, then a restart. |
| `pause` | SIGSTOP, then SIGCONT. |
| `partition` | The process neither sends nor receives. `from = "clients"`, `"page-servers"` or `"log-replicas"` cuts off only those. |
| `slow-disk` | Every disk operation takes `delay` longer, by default `"5ms"`. `iops = 20_000` instead caps the node's operations a second. |
| `slow-network` | Everything that the node sends leaves `delay` later. |
| `wipe` | A restart with an empty disk. |
| `rollback` | A restart with the disk as it was before the first phase. |
| `destroy` | The node and its disk never return. |

A target is `page-server:N`, `log-replica:N`, `log-leader`, `log-follower`, `zone:NAME` (see `--zones`), `page-servers`
or `all`. `log-follower` is the follower with the lowest id. If faults overlap, a node stays down or paused until the
last one ends, and a later `slow-disk` replaces an earlier one. With `--cluster`, only `partition`, `slow-disk` and
`slow-network` are possible. A node that ends by itself ends the run.

## Real machines

`init-bench` takes the host lists of `init` and a list of client machines. It writes a directory for each host, with
the configuration, that host's certificate and a script.

```sh
surgepage init-bench workloads/scale-out.toml --scale 0.1 --data-scale 0.1 --dir test --no-archive \
  --log-replicas log1,log2,log3 --page-servers "$(paste -sd, page-hosts.txt)" --cores-per-server 1 \
  --clients "$(paste -sd, client-hosts.txt)"
```

Copy `test/hosts/HOST` to each host with `rsync -rL`, and put `surgepage` on its `PATH`. Start `run-nodes.sh` on every
server and then `run-clients.sh` on every client, with whatever you use to run commands there. Inject faults from
outside, and run `run-nodes.sh` again after a crash or on a replaced machine. End all faults before the last phase ends.

Each client machine runs its share of the clients (`bench --machine INDEX/COUNT`). At the end the machines exchange
the seeds of their appends, and each checks its own reads. The first machine writes the report. They reach it at port
7399 and each other at ephemeral ports. That traffic holds only seeds and statistics, and is not encrypted.
[Fault runs](../../measurements/fault-runs.md) and [benchmarks](../../measurements/earlier-releases.md#large-clusters) have results.

## Load tests on captured WAL

A capture is a plain base backup whose `pg_wal` also holds the WAL segments that follow it. Record your own workload, or
pgbench:

```sh
pg_basebackup --pgdata capture --create-slot --slot capture
pg_receivewal --directory capture/pg_wal --slot capture     # stop it with Ctrl-C
pg_receivewal --slot capture --drop-slot

cargo run --release -p surgepage-postgres --example record_pgbench -- /tmp/capture --set full_page_writes=off
```

`surgepage bench WORKLOAD --capture DIR` then runs the [workload](../../../docs/workloads.md) with these differences:

- The backup replaces `pages`. Its pages are preloaded below its start LSN, so their LZ4 size must be less than that LSN.
  The first WAL segment, which is mostly padding, is preloaded too.
- One writer appends the WAL at `log_rate`, and the keys that describe records have no effect on its contents.
- Reads cover the backup's pages. The write ranking and the hot pages follow the capture's record counts.
- Every client knows each saved position at once, as the backends of a primary do.
- Every answer is compared with a sequential replay in memory. It uses the same redo code, and keeps no history files.
