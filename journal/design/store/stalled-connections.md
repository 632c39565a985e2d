# Idle connections, and clients that stop reading

## Problem

- A worker divided its reply memory by the number of connections, so 3,000 idle ones left an active client two reads in flight.
- Each stalled connection kept a 60 KiB receive buffer, its send buffers and its requests, and its task woke at every turn.

## Design

| Part | Why |
|---|---|
| Only clients with reads to serve and room in their sockets share the reply memory | Idle and blocked connections cost no turn and no share. |
| A waiting connection holds only its unread and unsent bytes, and wakes after its own turns | The same for buffers and wake-ups. |
| One limit for all stalled buffers, which resets the longest wait | Even one unsent page for each of 8,000 connections is 64 MB, so no limit for each connection is enough. |
| Clients that have read 256 pages get four fifths of the pages | Until its socket fills, a client that never reads looks like any other. Filling 8,000 sockets takes seconds. |
| Four sockets close in each turn | Thousands can close at once. |

## Results

One client reads 12,000 pages a second for 18 s, most of them from disk, from one worker with a limit of 174 MiB. Each stalled
connection requests 2,048 pages. One run each, on an 8-core VM with up to 1.1% steal:

| | 3,000 idle: p99, worst second (ms) | 8,000 stalled: p99, worst second (ms) | Failed reads | Memory, MiB |
|---|---|---|--:|--:|
| 2a70dea | 73, 340 | failed | 177,643 | 484 |
| The first three parts | 1.7, 66 | failed | 88,670 | 159 |
| All | 1.3, 4.3 | 2.9, 9.0; again 2.3, 12 | 0 | 159 |

In `measure_isolation stalled-clients`, 8,000 connections request 256 pages each at the same moment. No read fails and p99 is 2.3 and
2.7 ms, but the worst read takes 43 and 72 ms, probably because sockets are read in the order of their events.

## What failed

Those queued requests take 8 KiB for each connection, and count towards the limit only once its socket is full.

| Attempt, three runs each | Peak memory, MiB (193 without) | p99, ms |
|---|---|---|
| Count them whenever the connection is paused (8c3516f) | 166-178 | 39, 66, 40 |
| Also spread the resets over turns | 177-185 | 1,000, 4.8, 1,200 |

The likely cause is that the active client is paused too during the flood, and is reset with the others. Both were removed.

## The flood's two stalls

- Tasks run in the order of their events, so an active client's request waited behind 8,000 receives. Connections that have not read 256
  pages now need one of 16 permits in each turn.
- The unread replies took about 2.4 GB in the kernel, which entered TCP memory pressure in every run. Such connections now leave 8 KiB
  unsent instead of 128, and it entered that state in none.

They were not measured apart. `measure_isolation stalled-clients`, alternating:

| | p99, ms | Worst read, ms | Steal |
|---|---|---|---|
| Before | 6.8, 125, 4.9 | 110, 258, 62 | 4%, 9%, 8% |
| After | 5.7, 1.5, 3.5 | 15, 4.9, 11 | 10%, 0.3%, 7% |
