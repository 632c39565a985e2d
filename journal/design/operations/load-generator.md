# The load generator

## Problem

Latency counts from each request's scheduled time, against a limit of 4 ms, so every delay inside the generator is
charged to the servers. The generator also has to show when it, and not the cluster, is the limit.

## Decisions

- **Timers.** Tokio's timers have a grain of 1 ms, which would add up to a quarter of the limit. Each thread uses a
  timerfd, and polls through waits under 150 us if it has its own CPU. The report has the remaining error as
  `send_delay_p99_ms`: 0.05 to 0.3 ms at the reference rates on an otherwise idle 8-core VM. On CPUs that were shared
  with compilers it was 5 to 12 ms, which explained most of those runs' p99.
- **One Poisson process for each thread**, with each arrival given to a random client. That equals one process for each
  client, and needs one timer. Ramps and pulses use thinning.
- **Appends of 8 records**, growing only above 500 appends a second for each writer. One record an append would measure
  2.7 million round trips a second, which no database makes. Large fixed batches would make `saved_rate_cv` measure the
  batch size. Appends that wait under pushback are not merged, for the same reason.
- **Preloading through the log**, with the backlog-draining override, so that it works under every policy and on an
  existing cluster. 6 GB took 31 s on one shared virtual disk.
- **CPUs.** Page servers first got the last CPUs of the mask. On the test VMs the only disk interrupt goes to the last
  CPU, and the server there was about a third slower than its twin. The CPU with the most device interrupts now gets
  the thread that polls status.
- **Many client machines** exchange their appends and check their own reads. A star through machine 0 would send 48 GB
  over one link after a 20-minute run from 48 machines, so large values go around a ring: 1 GB on each link.

## A thread that lacks CPU time

With a fifth of a CPU for 40,000 reads and 5 MB a second, the generator saved nothing and failed 56% of its reads, while
the servers were idle. Reads and appends shared one schedule. A read was given up only when 2 s late, so the delay settled
there; every append was then past its 1 s, and was dropped after being encoded.

| Option | Verdict |
|---|---|
| Shed every read that is 100 ms late | It restored all the log in one run. But one stall of 120 ms would fail reads, and a failed read counts even in a void run. |
| Shed only after a second of being that late | Chosen. In virtual time, a thread with a quarter of the needed time sends every append within 20 ms and uses the rest for reads; stalls of 0.9 s shed nothing. |
| Shed appends with the reads | An append has 1 s by the workload's definition. It gets a schedule of its own instead, and an expired one is counted at its mean size without being encoded. |

## What the report says about the generator

- **Stalls.** `host_stall_ms` comes from one probe thread, and once showed 2.7 ms while a load thread waited 14 ms for its
  CPU. Each thread now reads its own run-queue time and page faults once a second. The monitor and the history writers
  could run on the load threads' CPUs, and now cannot.
- **Polling.** Tokio does not say whether a turn ran a task, and the generator does not see the library's tasks. So a turn
  counts as empty if it took under three times the shortest one.

## The log's CPUs

Three replicas with a dozen threads shared five CPUs, while the monitor's was nearly idle. In one run on Zen 3, with 330 MB/s, 175,000 reads a second and 0.17% steal, a script
changed the replicas' affinity every 2 s. The median second of each variant:

| The log's CPUs | Commit p99, ms | Read p99, ms |
|---|--:|--:|
| Five, shared | 14.5 | 5.4 |
| **Six, shared** | 8.3 | 2.8 |
| Seven, with each thread pinned | 7.4 | 3.0 |
| Seven, shared, with idle-priority busy loops so that no CPU halts | 23 | 7.1 |
| Seven, divided by replica, with those loops | 15.9 | 4.8 |
| Six, with each thread pinned, and those loops | 11.4 | 11.3 |

In two more runs, at 8 and 2.9% steal, no variant kept up. The replicas now share the monitor's CPU when they have fewer than three each. That is a change to
the benchmark and no gain of the product. The probe behind `host_stall_ms` runs on that CPU, so it can now also wait for a replica.

**Wrong guess:** that wake-ups from a halted virtual CPU made the log's tail, since its CPUs have two to fifteen times the steal of the workers'. The busy loops removed much of that steal, and lengthened the tail.

Clients are divided whole among threads, so with 48 clients the busiest of 11 threads has as much load as that of 10, and likewise 9 and 8.
