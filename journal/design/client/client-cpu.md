# The client's CPU time for a lone read

## Problem

At the rated load a request costs the clients 25 us, and the goal was 0.7 of that. The plan was a read path without a task,
timer or allocation for each request, and with shared system calls. **The goal was missed, and the read path is unchanged.**

## Method

`measure_lone_reads` (an example of the client crate) reads over TLS from two one-core servers, with many clients on one
polling thread, and checks a byte of every page. The 32-core VM had a load average of 70-120 and no hardware counters.
Runs one after the other gave 15-25 us for the same binary, which resolves nothing. So all variants ran at the same time on
one CPU, with 64 clients and 32 reads in flight. The builds had no LTO, and had tokio's `test-util`, which slows its clock.

## Floor

One profile, with 24 clients and 4 reads in flight:

| Part | Share |
|---|--:|
| `send`, half of it the receiver's TCP code, which loopback runs on the sender's CPU | 44% |
| `recv`, `epoll_wait` and the rest of the kernel | 13% |
| AES-GCM and the frame's checksum | 10% |
| tokio without timers, with the measurement's own polling | 10% |
| The client crate | 5% |
| The clock | 5% |
| Timers | 3% |
| The transport crate | 3% |
| Copies, `malloc`, system call wrappers and the rest | 7% |

The first three are 67%. So 0.7 needs nearly all other code to cost nothing, or fewer messages.

## Levers

CPU time relative to the unchanged code, as the median (range) of 7 runs and then of 9. From the second row on, each includes those above it.

| Variant | First series | Second series | Verdict |
|---|---|---|---|
| The same binary again | 1.00 (0.91-1.02) | 1.01 (0.97-1.04) | The noise |
| A connection's address and silence checks on a task of their own | 0.99 (0.94-1.05) | 0.99 (0.95-1.03) | Within the noise; dropped |
| The coarse clock in the transport's certificate check | 0.97 (0.94-1.05) | 0.97 (0.94-1.01) | About 2%; not part of this change |
| A spare receive buffer is reused from its start | 0.98 (0.96-1.02) | 0.97 (0.91-1.02) | No gain |
| No timer at all, which breaks hedges and timeouts | 0.95 (0.92-1.02) | 0.95 (0.91-0.98) | About 2%, the bound for any shared timer |

Not built:

- **A timer for each client.** It needs the same two locks for each read as tokio's, and wakes once a millisecond.
- **Shared sends.** At the rated load a connection carries 325 requests a second, so two share a message only after a wait
  of 3 ms. Requests that do meet on a connection already share one: 64 in flight cost 3.2 us each.
- **`io_uring`.** It gained nothing in C ([socket-cpu.md](../store/socket-cpu.md)), and entering the kernel is under 3% here.

## Wrong guesses

- The library was thought to spend a task and allocations on each read. A single read runs on its caller's task, and all
  of `malloc`, copies and zeroing is 1.3%.
- Sampling at 20 kHz, to compare shares instead of times, more than doubled the cost of a read on this VM.

## A second attempt, with a cold CPU cache

The profile above had every connection in the CPU cache. In the full-rate run, samples gather on the first access to each object instead. So a reply now touches less:
the checks have a task of their own, the second copy's state is read only if the first is slow, an idle socket gets no receive buffer, and certificates use the coarse clock.

**There is no measurable gain.** With 48 clients on one polling thread, 16,000 reads a second over TLS, and a load average over 100, in three alternating runs:

| | 0.2.0 | After |
|---|---|---|
| Client CPU for a read, with the generator's, us | 27.9, 31.2, 26.8 | 25.7, 31.2, 29.1 |
| Samples in the client and transport crates for 100 in TCP, three further runs | 26.5, 30.7, 20.2 | 28.8, 26.5, 26.9 |
| Busy server cores | 0.41, 0.45, 0.37 | 0.40, 0.37, 0.41 |

One early pair had shown 28 against 22 samples, which was noise. The misses probably moved to the next access of the same lines. The two crates are under a tenth of a read, so
0.75 is out of reach over TCP; [socket-cpu.md](../store/socket-cpu.md) has the comparison with datagrams.

## What a redesign could still gain

On a 2.1 GHz Xeon, the full-rate run's load threads are busy for 18 to 23 us a read, depending on the log rate. A [bare C client](../store/socket-cpu.md#a-saturated-intel-worker) needs 9.9 us for the sockets, and
AES-GCM and the frame's checksum take 2.4. The generator's own code takes about 3.2, and there is one append for ten reads. The client and transport crates together have 2.0 us, and no function of theirs over 0.3.
With tokio's timer and two wake-ups, a read path that cost nothing would save about 3 us, or 15%. So it was not rebuilt. Only datagrams as well, at 2.5 us less, would come near 0.75.

## On Zen 3

Saturated load threads at the rated load, at 1770c04f, in percent: the kernel 47, AES-GCM 11, tokio 8, the generator 9, the client and transport crates 7, checksums 4 and the clock 3.
[The cipher and the checksum](../operations/transport-security.md#aes-gcm-on-zen-3) were the only parts with a faster implementation.

0.2.0's report does not separate polling, so the versions ran side by side with one unpinned load thread each, which never polls: four clients, 12,500 reads a second and 17.5 MB/s.
In eight runs each, a read with its share of appends and of the generator cost 59.0 to 63.3 us in 0.2.0, and 55.9 to 60.9 at 5a7028d3. **That is 0.96, against the goal of 0.75.**
Sleeps and wake-ups are probably about half of those times, since a polling thread needs 31 us. A first attempt with 48 clients saturated the thread, and so measured only its rate.
