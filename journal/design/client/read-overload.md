# Reads beyond capacity

## Problem

Two faults looked like one.

1. Every excess read cost both copies a refusal, and a refusal made the copy suspect, which added probes. One core that was
   offered 250,000 reads a second sent 100,000 to 230,000 refusals. Retries then kept p99 high for up to 4 s after the overload.
2. A copy that answered nothing for two hedge delays was bypassed without budget. On a connection with few reads, every slow
   reply is such a silence, so the load doubled below capacity. With the same rate for each server, ten times the connections
   means a tenth of the reads on each. That may be why 100 servers failed reads where 10 did not. It was reproduced with 500
   clients on 2 servers, and not on 100 machines.

## Changes

Two one-core servers whose disks are limited to 2,500 operations a second, 48 clients, uniform reads, 8-core VM, one run each
with 1-12% steal. Each row includes those above it.

| Change | p99 at 80% load, ms | Answered at 1.5, 3, 10 times | p99 in the third second after each, ms |
|---|--:|---|---|
| None | 569 | 4,462; 4,199; 4,132 | 573; 778; 700 |
| A window in the client, with old reads deferred | 573 | 5,336; 5,517; 5,432 | 1.0; 3.6; 262 |
| A budget for hedges after silence | 100 | 5,465; 5,660; 5,379 | 8.3; 2.4; 131 |
| No hedge to an equally slow copy; deferral after 250 ms, not 500; no read sent just before its deadline | 17 | 5,394; 5,704; 5,546 | 3.4; 3.5; 4.6 |
| The corrections below | 40 | 5,306; 5,708; 5,667 | 2.7; 1.4; 3.9 |

With 500 clients at 80% load, 21% of reads failed before, 6% with the budget, and none with the last two rows. Their p99
was 150 ms and 1,028 ms, so the corrections for failover have a price there.

Not built: serving the newest first, which
starves a closed loop; and a window that follows latency, which collapses on a slow link.

## Wrong guesses

- A deferred read that timed out in flight released its slot at once, so reads near their deadline flooded the server.
- Deferring every read after 250 ms would have failed a plain burst that fits its timeout. The queue must now keep growing.
- One slow copy would exhaust the budget, so a hedge that wins is refunded.
- One slow reply of the healthy copy could delay a failover past the timeout. The simulator found it.
- A worker refuses everything until its queue is short, which empties the window. Slow start was added for the dips to half of
  capacity that followed. Its gain is not established: one run in three still had a dip, with it and without.

## Where the CPU is the limit

One core answered between 62,000 and 189,000 reads a second within single runs, and the cause is unknown. The load generator
was saturated on the 8-core VM. On 32 cores, before slow start, the means of five seconds were 110,000, 103,000 and 91,000 at
180,000, 360,000 and 1.2 million offered, and 74,000 at the first step, 120,000.

With every change, and 0.1% steal, they were 87,000, 106,000, 136,000 and 120,000 at 100,000, 150,000, 300,000 and 1 million. So reads
fail below the highest rate that the core can answer. A guess, which [led to a fix](../store/batching-under-load.md): the worker gives 64 first turns for each turn of a backlog,
so near capacity it serves most clients one read at a time, and refuses the few that have a backlog.

## A bound on the client's queue

The window limits what servers see, but not what waits in the client. An open loop on a quarter of a CPU had 297,000 reads in
5 GB, because only the timeout ended one.

| Option | Verdict |
|---|---|
| A fixed limit | It fails a program that starts 20,000 reads at once and would finish them in 0.1 s. |
| A semaphore in front of the reads | The waiting reads are still unbounded, and those of one unavailable shard block all others. |
| A limit for each worker | With 1,000 workers it bounds nothing. |
| Refuse once 16,384 requests have been in progress for a second, except for a worker with less than its share of 8,192 | Chosen. The queue holds at most a second of arrivals beyond the limit, and then returns to it. Below 8,192 a read pays one counter. |
