# Clients for C and asyncio

## Problem

Most engines are in C or C++, and had no library. From asyncio, `to_thread` made 5,700 calls a second, and an idle subscription kept the process from exiting.

## Decisions

**One pair of runtimes** serves C and Python. Callers drive the one for reads and transactions, which saves two wake-ups. The other has a thread, for what must advance
between calls: writers, the cache's feed and forwarding.

**C blocks.** A pollable descriptor would suit event loops, but needs a second form of every call. `surgepage_submit` pipelines appends, and `surgepage_get_pages` reads. The header is written by hand, since it is the reference, and
`test_calls.c` calls every function as C and as C++.

**asyncio** uses the same native classes, whose calls then return futures. The runtime's thread never takes the GIL: it queues results, and writes one byte to a socket that the loop watches.
`call_soon_threadsafe` would make it wait for the GIL for up to 5 ms. Reads that begin in one iteration of the loop are handed over together.

**The exit.** `asyncio.run` joins the threads of `to_thread` before any `atexit` handler runs, so `Subscription.close` alone would fix only programs that call it. A waiting call therefore fails once the loop's default executor has shut down,
which Python shows only in private attributes. Ending calls when the main thread ends would break programs whose other threads follow the log.

## Measurements
