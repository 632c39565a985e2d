# Clients for C and asyncio

## Problem

Most engines are in C or C++, and had no library. From asyncio, `to_thread` made 5,700 calls a second, and an idle subscription kept the process from exiting.

## Decisions

**One pair of runtimes** serves C and Python. Callers drive the one for reads and transactions, which saves two wake-ups. The other has a thread, for what must advance
between calls: writers, the cache's feed and forwarding.

**C blocks.** A pollable descriptor would suit event loops, but needs a second form of every call. `surgepage_submit` pipelines appends, and `surgepage_get_pages` reads. The header is written by hand, since it is the reference, and
`test_calls.c` calls every function as C and as C++.

**asyncio** uses the same native classes, whose calls then return futures. The runtime's thread never takes the GIL: it queues results, and writes one byte to a socket that the loop watches.
`call_soon_threadsafe` would make it wait for the GIL for up to 5 ms.

**The exit.** `asyncio.run` joins the threads of `to_thread` before any `atexit` handler runs, so `Subscription.close` alone would fix only programs that call it. A waiting call therefore fails once the loop's default executor has shut down,
which Python shows only in private attributes. Ending calls when the main thread ends would break programs whose other threads follow the log.

## Measurements

One run of the three `measure_client` programs in turn, against two page servers of two workers in memory. The load average from other work rose
from 15 meanwhile, which favours the left columns. Each cell is calls or pages a second, and microseconds of client CPU for each.

| Call | Rust | C | Python | asyncio |
|---|---|---|---|---|
| Read of 1 page | 9,470; 41 | 10,630; 33 | 10,090; 34 | 5,340; 77 |
| 64 of those in flight | 144,800; 5.9 | | | 29,500; 27 |
| Read of 256 pages, for each | 236,200; 2.5 | 158,500; 2.5 | 132,200; 3.3 | 82,200; 5.1 |
| Append to 1 page | 2,210; 42 | 1,790; 60 | 1,510; 94 | 1,000; 201 |
| Append to 256 pages | 1,430; 58 | 1,250; 90 | 1,020; 113 | 850; 225 |
| Transaction on 1 page | 1,030; 145 | 1,010; 136 | 890; 209 | 610; 421 |
| Transaction on 256 pages | 209; 1,130 | 211; 1,210 | 223; 1,260 | 168; 2,130 |

**Two goals are missed.** C is within 10% of Rust for lone reads and transactions, but its appends are 13-19% slower, probably from two more wake-ups. Its large read was a third
slower at equal CPU time. asyncio reaches 20% of Rust's pipelined reads, where the goal is half.

Handing the reads of one iteration of the loop to the runtime together gained nothing in CPU time: 36 us for each read before and after. The profile has 46% in the kernel on the runtime's thread, mostly wake-ups.
The likely cause is that tokio's multi-threaded scheduler runs a just-woken sender next, so each request gets its own send. One task for all gathered reads would avoid that, and is not measured yet.
