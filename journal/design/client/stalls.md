# Stalls of single processes at the full rate

## Question

A run of 38 seconds may have no slow one, and 2,500 reads over 4 ms make a second slow. Earlier traces had a quarter of the load. At the full rate, which takes a 32-core
machine, how many reads does a stop of 20 ms delay for each kind of process, and what do they wait for? What does each change gain by itself, when a stop follows other stops?

## Method

The burst of month-end on four servers of four cores, with TLS, in memory, **without an archive**, on 66eeb32a with throwaway traces. Every 0.4 to 0.6 s a script stopped processes
with `SIGSTOP`. Before each stop it drew a variant, which every process read from shared memory, so all variants met the same host. We count the reads over 4 ms that were
scheduled from 4 ms before a stop to 100 ms after it. That includes the host's own stalls, which were as long as ours. No run had a wrong page.

| Runs | CPU | Share of the rated load | Steal |
|---|---|--:|---|
| A, B, C; D without stops | Zen 5 | 1 | 1.0, 1.6, 0.36; 1.7% |
| E, and two that were discarded | Zen 3 | 0.65 | 10%; 19 and 17% |
| F, G, H, and one at the full rate that was discarded for 11 s of pushback | Zen 5 | 0.8 | 1.4, 3.8, 2.2%; 1.2% |

Only C is not void. Its followers had two fan-out threads each.

## One stop

Each cell has the median of slow reads, and how many stops had at least 2,500, over the variants with both kinds of hedges.

| Stop | A | B | C |
|---|---|---|---|
| A page server, 20 ms | 7; 0 of 14 | | |
| A follower, 20 ms | 32; 0 of 12 | 105; 3 of 38 | 8; 0 of 38 |
| The leader, 20 ms | 15; 1 of 14 | 7; 1 of 38 | 0; 0 of 37 |
| All servers, 10.8 ms | 2,972; 13 of 15 | 3,921; 35 of 36 | 2,928; 32 of 37 |

So one stop is hidden on a quiet host, and the leader's backlog needs no pacing. Windows of run A without a stop had up to 2,293 slow reads. Without the client's hedges a
page server's stop delayed 1,763 reads, and without the log's hedges a follower's delayed 1,003.

## A stop after other stops

Runs F to H, with 21 to 24 stops in each cell. The earlier stops took 10 ms, each 60 ms before the next. Cells have the lower quartile, **the median** and the upper quartile.

| Variant | All, then a page server | All, then a follower | A follower three times | All, then the leader |
|---|---|---|---|---|
| Before | 627, **702**, 896 | 367, **910**, 1,171 | 300, **770**, 2,312 | 9, **112**, 277 |
| One stall raises the client's delay once | 29, **409**, 3,282 | 35, **315**, 2,366 | 205, **526**, 2,060 | 0, **113**, 1,183 |
| And the log's hedges back off to at most 2 ms | 18, **111**, 960 | 30, **85**, 958 | 12, **40**, 963 | 3, **78**, 1,051 |
| **Or only while the primary is silent** (kept) | 1, **12**, 564 | 19, **48**, 498 | 14, **172**, 1,116 | 17, **166**, 482 |

The upper quartiles are the host's stalls. The first column shows the noise, since the log's hedges hardly matter there.

- **The client's delay.** Each slow read raised it by a sixteenth, so a common stall took it from 1.5 to 6-8 ms. Now it rises only from its value at the read's start. It still settles at
  the 98th percentile, but by one step for each round trip. In the model of `round/tests/queues.rs`, the second stall delays no read instead of 37. At loads of 0.8, 0.95, 1.1 and 1.5,
  hedges add 0.8, 4.6, 0.2 and 0% of requests, and added 1.1, 3.1, 5.2 and 0%. At 0.95, 5% more reads are slow, and at 0.8, 41% fewer.
- **The log's hedges** back off because [they caused each other](../log/standby-source.md#hedges-that-caused-each-other). In run D, 30% of them waited over 2 ms for that. A plain cap
  made twice as many hedges in run E, and more slow reads after the leader's stop. A replica that hedges have slowed down keeps sending, so silence tells a stall from a cascade.
  The budget of a fifth is unchanged. This variant has not run on a starved host.

## All servers at once

A stop of 10.8 ms must delay the 1,700 reads of its first 6.8 ms. The aim of 1.25 times that is **missed**: in runs B and C the median was 3,542 before, and 2,972 with the client's change,
the plain cap and the first row below, or 2.1 and 1.75 times. In run A it was 2,846 and 3,068, so even that gain is not resolved.

A queue that is served in order of arrival delays 1 / (1 - u) times the unavoidable reads, where u is the share of the core that reads and indexing take. That is an estimated 0.45 on the workers,
which gives 1.8. The aim needs u under 0.2, or an order in which the reads of the last 4 ms go first. A worker cannot tell how long a request has waited in its socket, and the load threads,
which then take 2,700 replies at once, would need the same order. That was not built.

| Not kept | Result |
|---|---|
| No second hedge while a client gets no reply at all | 19% fewer hedges in B and C, and more in A. Most of them leave after the stall. |
| No client hedges, as a bound on that | 3,281 against 3,068, in five stops each |
| Replay waits 8 ms for reads instead of 0.6 | 2,897 against 2,972 |
| And indexing gets 600 us a turn instead of 200 | 3,260 |
| A client's minimum delay of 1 ms, with its whole budget | 3,373, and twice the hedges at a follower's or the leader's stop |
| Two fan-out threads on each follower | Not resolved. They took a quarter more CPU, and waited twice as long for it. |

## The slow seconds that remain

Run D had 13 slow seconds of 47 without any injected stop, and with none of these changes.

| Seconds | What the traces show |
|---|---|
| 6 | One to three load threads were late for 0.1 to 1.1 s, and sent over 80% of the slow reads more than 2 ms late. The servers were fast. |
| 6 | The log's and the load's CPUs stalled for 5 to 45 ms at a time. In two shorter episodes that we followed step by step, both followers' fan-outs were 7 to 12 ms behind together, so no hedge had a current source. |
| 1 | Every worker stalled, for up to 48 ms. The clients' delay rose to 20 ms, and 13,000 more reads then waited for their position, almost none with a hedge. |

Of all its slow reads, 63% were sent over 2 ms late. Only the last row has a cause in hedging. In run C, at 0.36% steal, no episode between the stops had more than 541 slow reads.
