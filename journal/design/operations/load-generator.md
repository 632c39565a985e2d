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

## Known limit

When the generator has far too little CPU, it falls more than 1 s behind, drops every append and times out most reads.
The report then shows a send delay of about 2 s. That run says nothing about the cluster.
