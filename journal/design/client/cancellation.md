# Cancellation, signals and exits in the clients

## Problem

Sixteen bugs had two causes. Order, error delivery and locks depended on when a caller's future was polled. And the bindings ran bytecode or used thread-locals at
moments at which a handler can raise or a thread is ending.

## Admission to a writer's window

Three properties cannot all hold for a call that waits for the window: it keeps its order, suspending it delays no other call, and cancelling it has sent nothing.

| Call | Gives up | Why |
|---|---|---|
| Rust's `append`, transactions, and asyncio | A cancelled call may have sent its batch | Their callers already had to assume that. |
| Blocking Python | Later calls overtake a suspended one | Only another thread or a signal handler can make them, and those have no order with it. |
| Rust's `submit`, and C | A suspended call delays later ones | Rust programs use it in `select!`, and repeat the batch after a cancellation. C suspends no call. |

A fair mutex around the semaphore was rejected: a handler's `append` would wait for the call that it has interrupted. Blocking Python first had asyncio's row.
A batch then entered the window while a handler ran, so that handler's `close` no longer fenced it, and an existing test failed now and then.

The first reads of a client share a fetch of the shard map and a poll for the epoch. Those take their locks in a task, which a suspended caller does not stop.

## Delivery

An error counts as received, and a lease as kept, only in the caller's own frame. In asyncio the future's value is a holder, and the coroutine reads an attribute of it.
CPython runs signal handlers after a call, but not after an attribute's load, so nothing can intervene before the `return`.

## Bytecode below Rust frames

| Option | Result |
|---|---|
| Wrap every native class in Python | Each wrapper adds a point after which a handler discards the result. The event loop's methods and generators would still run below Rust. |
| Stop other threads in an `atexit` handler | A later handler that joins such a thread would hang. |
| **Call through a `C-unwind` declaration, with a guard that blocks the thread** | PyO3 does the same for its own acquisitions of the GIL. One function covers every call. |

Named tuples and exceptions are created without bytecode, and with the collector suspended, because Python 3.11 runs finalizers inside allocations.

## Cost

Median microseconds of 1,500 blocking Python calls in sequence, with debug wheels against `dev up` in memory, on four CPUs of a heavily loaded machine. The wheels alternated.

| Call | 0.3.0 | With the session on a thread |
|---|---|---|
| Transaction on 1 page | 883, 888, 1,045 | 1,202, 1,144, 1,128 |
| Append | 583, 564, 581 | 580, 534, 500 |
| Read without a position | 691, 660, 693 | 673, 643, 721 |

A lone transaction pays for two more wake-ups, 8 to 36% here. The release figures of [c-and-asyncio.md](c-and-asyncio.md#measurements) predate that.
