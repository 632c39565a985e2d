# What a read costs between the sockets

## Problem

In the full-rate run each client sends each worker about 325 requests a second, so nothing batches. On a separate
32-core VM, the 16 workers spent 4.0 cores in `send` and `recv` and 1.4 in epoll, tokio and our request code. The
generator's eight threads spent 4.1 cores in `send` and `recv`, had almost no idle time, and in one run of four fell a
second behind.

## Roofline

A throwaway C program had the same traffic: four server threads with 48 connections each, 62,500 requests of 52 bytes a
second, replies of 8,212 bytes, and page copies between polls to evict the CPU cache. The variants took turns every 200
ms, so that noise hit all alike. CPU for each read, in us, in the first of two runs (the second was 4-28% higher throughout):

| Server loop | Work between polls | Server | Client's send | Client's poll and receive |
|---|---|---|---|---|
| epoll, BBR (this kernel's default) | 100 us | 14.5 | 10.8 | 3.6 |
| epoll, Reno | 100 us | 14.0 | 10.4 | 3.6 |
| The same with fixed socket buffers | 100 us | 14.1 | 10.5 | 3.6 |
| epoll, Reno | 300 us | 14.0 | 10.2 | 3.6 |
| epoll, Reno | 800 us | 13.6 | 10.3 | 3.4 |
| io_uring: multishot receive, fixed files, deferred completions, batched sends | 100 us | 14.4 | 10.3 | 3.5 |
| The same | 800 us | 13.9 | 10.3 | 3.3 |

So 250,000 lone reads a second cost 3.5 of the 16 page-server cores whatever the loop is, and as much again in the
clients. Sending 52 bytes takes 10 us because over loopback the sender also runs the receiver's TCP code, and both
sockets' state was last written by another core. The profile is flat. io_uring was therefore not built.

## Changes

| Change | Gain by itself | Kept |
|---|---|---|
| Ten generator threads instead of eight; the log replicas used 2.7 of their 7 CPUs | Send delay p99 is 0.35-0.7 ms. Before it was 80-116 ms, but the profiler may have shared a generator's CPU in those runs. Twelve threads were no better. | Yes |
| Reno on every socket | 3.5% of the kernel's time in the table above. No visible effect on latency between machines. | Yes |
| The generator reuses read tasks and one batch buffer | Its `malloc` time fell from 2.1 to 1.1 us for each read | Yes |
| A lone request is written by its caller; plaintext halves are not boxed | The client's time in tokio fell from 5.1 to 4.1-4.4 us for each read | Yes |
| The connection task no longer polls a second future or loads the peer's slot | The workers' time in tokio and the transport fell from 0.82 to 0.62 cores | Yes |
| A turn prefetches the store's state for all ready reads | Not measured apart from the store's own changes | Yes |
| A 300 us background quantum on a saturated worker | A quarter run with one server of each kind showed 1% and 5% of a core. The full-rate run saved 238 and 242 MB/s with it and 248 without, and read p50 rose from 0.57 to 1.0 ms. | No: commit 9238ac5 |

Wrong guesses:

- There is no `recv` that returns `EAGAIN`: tokio clears readiness after a short read.
- 12-14% as many pure acknowledgements as data segments leave each side, about 1% of a worker. The likely cause is that
  Linux acknowledges a second unanswered segment at once. We found no way to avoid that.

Not built:

- Unix sockets would speed up only the benchmark, since real clients are on other machines.
- One connection for each server would carry 1,300 requests a second, so halving the messages would take a delay of
  about 1 ms, and a hop between threads.

A worker now spends about 21 us on each read outside the store, against the C program's 14.

## With TLS

`month-end.toml` at `--scale 0.2 --data-scale 0.001 --tls --no-archive`, with four workers, in memory, on an 8-core Zen 5 VM.
Each connection carries 260 reads a second. The table divides five seconds of `perf` samples by the reads, so it includes
receiving the log and, in the generator, appends. "Before" spans three profiles and "after" three, in us:

| | Worker before | Worker after | Generator before | Generator after |
|---|--:|--:|--:|--:|
| Kernel: `send`, `recv` and `epoll_wait` | 10.1-11.0 | 10.3-10.9 | 18.0-18.7 | 18.6-19.2 |
| AES-GCM | 1.0-1.2 | 1.0-1.1 | 1.2-1.3 | 1.3-1.4 |
| The rest of TLS | 2.3-3.2 | 0.7 | 3.4-4.2 | 1.0-1.2 |
| tokio | 1.0-1.2 | 1.0-1.3 | 3.3-3.6 | 3.3-3.6 |
| Transport, clock and unclassified | 1.9-2.1 | 2.3-2.5 | 2.4-3.3 | 3.0-3.3 |
| `malloc` and copies | Mostly the store's | | 3.3-3.7 | 1.7-1.8 |

| Change | Gain by itself | Kept |
|---|---|---|
| Our own TLS record layer (`../operations/transport-security.md`) | About 2 us in a worker and 3 us in the generator. Busy CPU in the burst: 60.3, 56.5 and 58.1 s before, 58.7, 55.6 and 54.1 after. Log replicas: 25.5, 24.9 and 25.6 s, then 24.6, 24.8 and 24.1. Steal was 1-7%. | Yes |
| Polling at this rate | See `worker-loop.md` | Yes |
| mimalloc, preloaded, one run | 0.4 us less `malloc` in a worker and 0.7 in the generator, but page faults raised the log replicas' CPU from 24 to 28 s | No |
| Huge pages for glibc's heap, one run | None | No |
| Fat LTO with one codegen unit, six alternating pairs | None: 30.7-35.1 s against 32.2-33.7. The build takes three times as long. | No |

The goal was 150 ms of a worker's second at 15,600 reads, or 9.6 us for each. The record layer gives about 30 ms. It was a wrong
guess that the runtime held the rest: a worker spends 16 us on a read's sockets, and 11.5 of them are the kernel and AES-GCM.
A poll loop without tasks was not built, because all of tokio is 1.1 us. Polling the sockets less often would only move time from
"busy" to "polling", and delay reads.

In most of these runs the image files outgrew the part that `bench` had written through, because the machine's tmpfs was small.
`pwrite` then cost 18 to 30 us for each read instead of 5. The runs on polling and LTO avoid that with 1 s of history.

## Copies, allocations and system calls

The guess was that the distance between 25 us a read and the floor of 17 lay in copies of the page, and in allocations
and system calls for each request. The counts refute it, so none of these paths was changed.

month-end.toml with `log_rate` at 1 MB/s, `--scale 0.1 --tls`, two one-core servers, in memory, built without LTO. Half of
the 25,000 reads a second missed the cache. The Zen 5 VM was oversubscribed, so the shares count and the sum does not.
It includes polling. One run, 9 s of samples:

| Part | us a read |
|---|--:|
| `send` | 11.0, of which 6.2 are the loopback's receive path |
| `epoll_wait` | 4.8, of which 3.1 are context switches |
| `recv`, `pread`, other kernel code | 2.1, 2.0, 1.4 |
| tokio | 4.6 |
| Worker, store, transport | 3.2, 3.0, 0.7 |
| Clock | 2.7 |
| AES-GCM, checksums | 2.1, 0.5 |
| Copies in user space | 1.2 |
| `malloc` | 0.3 |
| Unclassified, mostly generic library code | 4.3 |

- **Copies.** A page is copied once in user space, into the reply frame. The cipher reads it there and writes the buffer
  that `send` takes. Copying 8 KiB takes 1.14-1.25 us from memory and 0.11 us within the CPU cache, so encrypting straight
  from the page cache would move the miss and save 0.1 us. PostgreSQL pages need the copy for their checksum.
- **Allocations.** No call site of `malloc` ran more than once in about eight reads.
- **System calls.** 2.8 a read in a second run: 0.75 `send`, 0.69 `recv`, 0.81 `epoll_wait` and 0.55 `pread`.

Not tried, with the most that each could gain here:

| Design | At most |
|---|---|
| A turn that skips maintenance and timers until one is due, and reads the clock once | Part of the clock's and the worker's 5.9 us. Idle turns have some of that, which only becomes polling. |
| The worker polls its client sockets itself, without a task or waker | tokio's share, which was 1.1-1.3 us on a quiet machine |
| Prefetching a cached page while the previous reply is sent | 1 us for each hit in a batch |

Profile a saturated worker on a quiet machine first: only there is polling absent from these rows.

## What is left at the full rate

One profile of the full-rate run with TLS, on 16 Zen 5 cores, in us for each read. It includes the log's traffic and empty polls.

| Part | Worker | Load generator |
|---|--:|--:|
| TCP and IP | 8.3 | 9.4 |
| `epoll_wait` and entering the kernel | 2.5 | 3.7 |
| Code with interrupts off, probably the peer's epoll callback | 1.6 | 1.4 |
| AES-GCM and checksums | 2.4 | 2.3 |
| Transport, and the worker or client crate | 3.4 | 2.2 |

A worker's tokio adds 2.0 us, and its clock 1.6. In the two crates, most samples are on the first access to each object of a connection, since 3 ms of other work lie between its requests.
A poll loop without tasks would remove under 1 us of that, or 1.5% of the server, and was not built.

Only fewer or cheaper messages can remove a quarter, so a C program compared TCP with datagrams: one thread on each side, 48 connections, 15,600 lone reads a second, page
copies between polls, and no encryption. The datagram server had one socket with `recvmmsg`, `sendmmsg` and segmentation offload at 1,400 bytes. The two took turns every 200 ms. Three runs, in us:

| | Server | Client's send | Client's receive |
|---|---|---|---|
| TCP | 10.8-11.5 | 10.2-10.3 | 3.3 |
| UDP | 8.9-9.2 | 6.1 | 3.0-3.1 |

Datagrams would save 3% of the page servers' CPU and 16% of the client's, before their own loss recovery, congestion control and replay protection. They were not built.
Sharing connections between the clients of one process would help only the benchmark, whose clients stand for separate machines.

## One core's read rate

In the disk stage of `stages`, half of the server's core went to `send`, and almost half of that to one unlock, which we
take for the interrupt that wakes a sleeping reader. A server does not pay that for readers on other machines.
`--polling-readers` removes it from the measurement; it changes nothing in the server. Pages a second (p99 in ms), one
run each, on eight cores of a busy machine:

| In flight on each of 48 connections | Sleeping readers | Polling readers |
|---|---|---|
| Cached, 1 page | 57,000 (1.7) | 91,000 (1.2) |
| Cached, 4 requests of 1 page | 162,000 (2.4) | 174,000 (1.9) |
| Cached, 1 request of 8 pages | 167,000 (4.0) | 219,000 (2.2) |
| Disk, 2 requests of 1 page | 46,000 (3.9) | 47,000 (4.0) |
| Disk, 1 request of 2 pages | 33,000 (4.8) | 48,000 (3.2) |

## Read overload

With 80,000 reads a second offered to each worker, every refusal had a receive and a send of its own, about as costly
as a page. A connection's queue could also fill before its oldest read was 100 ms old. Later requests then aged unseen
in the socket, and were served or refused seconds late.

Now a connection with a standing queue is read only after a pause, and a queue that is full of single reads refuses
after 10 ms. With 140,000 reads a second offered to one core, in memory, one run each:

| | Served a second | Share of the core in `recv` | Failed reads after the overload | Read p50 after it |
|---|---|---|---|---|
| Before | 48,500 | 10% | 7,652 | 317 ms |
| After | 54,500 | 2% | 1,575 | 1.3 ms |

With 160,000 a second offered to two workers on one real disk for 30 s, they served 65,000 a second, and memory levelled
off at 0.96 of its limit. Writers had 6.5 s of pushback in that run.

## A saturated Intel worker

The plan was a worker that polls its own sockets through io_uring, without a task for a connection. Each lever was bounded first, and **none was built.**
The full-rate run of b4d03ad8 on a 2.1 GHz Xeon has no polling in its workers. They spend 60.5 us for each read, with its share of the log and of replay:

| Part | us | Could a new loop remove it? |
|---|--:|---|
| The store, its files, checksums and copies | About 43 | No |
| The kernel's sockets, with the log's | About 9 | No; see below |
| AES-GCM, frame checksums | 2.2, 0.4 | No. 0.7 of the first is the setup for each record. |
| The copy into the reply frame | 0.3 | Its cache miss would move to the cipher. |
| tokio, transport, connection task, read queues, clock | 1.2, 1.0, 0.5, 0.7, 0.6 | About half, or 3% of the worker. No symbol has over 0.3. |

The C program ran again on that machine: three server threads with 48 connections and 15,600 reads a second each, and two client threads. One run, with the variants in turn, in us for each read:

| Server loop | Work between polls | Server | Its sends for each read | Client |
|---|--:|--:|--:|--:|
| epoll | 200 us | 10.2 | 0.89 | 9.9 |
| io_uring: multishot receive, provided buffers, fixed files, one submission for all sends | 200 us | 10.5 | 0.95 | 9.6 |
| `poll`, so that a sender runs no epoll callback | 200 us | 12.4 | 0.94 | 9.5 |
| epoll | 500 us | 9.9 | 0.89 | 9.6 |
| epoll | 1,000 us | 8.9 | 0.82 | 9.0 |
| UDP with one socket and segmentation offload | 200 us | 8.3 | 1.00 | 7.4 |

Our worker is within about 10% of that loop in the kernel. The full-rate run sends 600,000 segments a second for 548,000 requests and replies and the log, so pure acknowledgements are few.
Datagrams would again save 3% of a worker. [Longer turns](worker-loop.md#longer-turns-on-a-saturated-worker) save 4% but cost latency, and [a profile-guided build](whole-program-settings.md) saves 6%.
