# Receive lag

## Problem

In a rehearsal with two page servers, 20,640 reads failed while one was killed. 9,314 were refused as not yet received.

The first guess was that the slow copy had left the in-sync set and lacked room under its lag bound. The status samples
disproved it. Every worker of the survivor was in sync, and the one that refused had an apply lag of 180 of 350 MB. But it
had received up to 87 MB less than was saved. Its link was full of replies. Two faults followed from that:

1. Its frames arrived later than the leader's replies, so it took its source for lagging and closed the connection. It did
   the same to the standby 350 ms later, and had no source until it had connected to the leader.
2. Nothing limited writers by saved - received. At full scale, the last copy could be five minutes behind, with every
   read of a new position failing, before pushback began.

## Reproduction

Two two-worker servers, 10 MB/s and 5,000 reads a second. One is in a network namespace whose incoming link is limited to
50 Mbit/s with `tc tbf`, and the other is killed for 8 s. A limit on the outgoing link alone failed no read.

| Version | Failed reads of each run | Sources replaced |
|---|---|---|
| 335ba5a | 26,088; 29,507; 29,438 | 17-18 |
| Only a standby that delivers ahead replaces a source, and receive lag limits writers | 0; 5,883; 17,645 | 0 |
| Also, the limit outlasts the lag by 2 s, and a hedge that has not caught up in 200 ms is closed (kept) | 0; 3; 0; 91; 0 | 0 |

The first run of the second row misled us into stopping. In the others, the limit vanished with the lag, 15 MB of delayed
appends were admitted at once, and writers got only 2-3 MB/s, which we put down to hedges on the same link. They now get
3-5 MB/s. The changes within a row were not measured apart. The remaining failures were not traced; the lag peaks in the
first two seconds, before throttling has caught up with an overload of two to one.

With `faults/follower-stalls.toml`, the burst's read p99 was 0.81, 0.44 and 0.78 ms before and 0.39, 1.02 and 1.16 ms
after, alternating on a busy VM. `pulse.toml` had no pushback in one run of the second row's version.

## Choices

| Option | Verdict |
|---|---|
| Each worker reports the limit, like its others | One slow copy would slow writers although the other answers every read. |
| The leader compares `received` with its own saved position | A late report looks like lag, which throttling cannot cure. |
| **The leader takes each shard's most current copy, from the workers' own positions** | Chosen. It ignores the in-sync set, so it also covers a survivor outside it. |
| Index past the lag bound when no other copy can | It breaks P4. |

The first guess did name a real gap. A copy that throttles writers has 12.5% headroom, but needed 19% to rejoin after a
restart, and outside the set it could only lose more. It now needs 3%, as after a silence. A copy that came back with
less stayed outside for the rest of the overload, until it could [slow writers](recovery-in-overload.md).

## The remaining failures

They are the log that the survivor lacks when the other copy fails. The same reproduction, with a 100 ms queue on the link and 0.3.0:

| The link is limited | Failed reads | The survivor lacked |
|---|---|---|
| At the kill, three runs on reserved CPUs | 0; 0; 0 | The slowest second's p99 was 1.8, 1.7 and 1.1 s, against the read timeout of 2 s. |
| 2 s before it, one run on overloaded CPUs | 12,334 | 8.7 MB, and writers were stopped for 3 s while it caught up. |

In the first case the backlog is what writers add in the 250 ms until the dead copy counts as silent, and until the limit has found the link's rate. So a slightly worse start fails a few reads, as in the earlier runs.
In the second, one slow copy must not slow writers, so its backlog has no bound but the lag bound. No rate limit can help afterwards: the missing log must cross the link.
`copy_with_a_congested_link_is_within_the_read_timeout_when_the_other_fails` is the expected failure. A third copy, or moving the slow server's shards, would lift it.
