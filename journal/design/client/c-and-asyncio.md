# Clients for C and asyncio

## Problem

Most engines are in C or C++, and had no library. From asyncio, `to_thread` made 5,700 calls a second, and an idle subscription kept the process from exiting.

## Decisions

**One pair of runtimes** serves C and Python. Callers drive the one for reads and transactions, which saves two wake-ups. The other has a thread, for what must advance
between calls: writers, the transactions' session, the cache's feed and forwarding.

**C blocks.** A pollable descriptor would suit event loops, but needs a second form of every call. `surgepage_submit` pipelines appends, and `surgepage_get_pages` reads. The header is written by hand, since it is the reference, and
`test_calls.c` calls every function as C and as C++.

**asyncio** uses the same native classes, whose calls then return futures. The runtime's thread never takes the GIL: it queues results, and writes one byte to a socket that the loop watches.
`call_soon_threadsafe` would make it wait for the GIL for up to 5 ms.

**The exit.** `asyncio.run` joins the threads of `to_thread` before any `atexit` handler runs, so `Subscription.close` alone would fix only programs that call it. A waiting subscription therefore fails once the loop's default executor has shut down,
which Python shows only in private attributes. Ending calls when the main thread ends would break programs whose other threads follow the log.

## Grouping asyncio's reads

With a task for each read, asyncio reached 27% of Rust's pipelined rate. Tokio's multi-threaded scheduler runs a just-woken sender next, so each request got its own send.

| Attempt | 8 in flight, reads a second | 64 in flight | Client CPU at 64, us |
|---|--:|--:|--:|
| A task for each read | 59,800-64,300 | 71,800-80,300 | 21.9-24.0 |
| Hand one iteration's tasks to the runtime together | | | No gain, on a loaded machine |
| One task for up to 16 reads; only a lone read starts at once | 51,200-53,700 | 108,900-114,500 | 16.5-17.4 |
| **The same, but each read starts at once while under 8 are in progress** | 55,600-59,800 | 108,900-117,000 | 16.2-17.3 |

So 64 in flight gain 47%, and 8 lose 8%. The first and last rows alternated three times.

## Measurements

The `measure_client` programs, without LTO, against `dev up --cores-per-server 2` in memory, all on six CPUs of a 2.1 GHz Xeon. Rust and C alternated three times, and each cell
is their mean; Python ran once. Cells are calls or pages a second, and microseconds of client CPU for each.

| Call | Rust | C | C / Rust | Python | asyncio |
|---|---|---|--:|---|---|
| Read of 1 page | 21,300; 18 | 20,100; 19 | 0.94 | 15,700; 28 | 8,300; 75 |
| 64 of those in flight | 283,000; 3.5 | | | | 106,000; 18 |
| Read of 256 pages, for each | 466,000; 2.0 | 321,000; 2.9 | 0.69 | 294,000; 3.2 | 215,000; 4.4 |
| Append to 1 page | 8,060; 27 | 7,320; 45 | 0.91 | 7,040; 54 | 5,250; 99 |
| Append to 256 pages | 4,400; 43 | 3,660; 84 | 0.83 | 3,470; 92 | 2,830; 159 |
| Transaction on 1 page | 5,020; 60 | 4,770; 68 | 0.95 | 2,910; 152 | 1,810; 318 |
| Transaction on 256 pages | 817; 753 | 695; 964 | 0.85 | 586; 1,230 | 476; 1,640 |

## The goals that are missed

**C is within 10% of Rust for one page, and not for 256.** Rust returns a slice of its receive buffer, and C copies each page to the caller's. That is the 0.9 us for each page, in reads and in transactions,
and the thread is 93% busy, so overlapping it would gain nothing. Only an API that lends buffers would remove it, and an engine would then copy into its own pool.
An append costs 18 us more for the two wake-ups of the writer's thread, and the C program also encodes its batch in each call.
Letting the caller drive that runtime would stall a cache's feed between calls, so we did not build it.

**asyncio reaches 40% of Rust's pipelined rate, where the goal is half.** The event loop's thread is the limit, at 8.8 us for each read where 7.1 would do. The interpreter has 63% of that thread,
the C library 16%, half of which is the copy into `bytes`, and our module 11%. The same loop without I/O takes 2.6 us.
