# Checking the certificates of open connections

## Problem

A connection must end within two seconds of its peer's revocation or expiry. Each connection verified its own chain for
that, on its I/O thread: one second after its handshake, and again after every change of the files. One such check
verifies the signature twice, because the verifier states a chain's expiry only in an error.

The full-rate run opens about 900 connections at once. Its first second was slow in every run with TLS: the generator's
threads had 16 stalls of 4-18 ms, and read p99 was 22 ms. Those connections have fewer than ten distinct chains.

## Options

| Option | Result |
|---|---|
| Start each connection from its handshake's verification | That second's p99 fell to 3.7 and 0.9 ms. A rotation would still stall every thread. |
| Check only in a timer or a background thread | Gives a wrong answer. Python runs its connections only during calls, so after an idle period the check races with the next read. |
| One verdict for each chain, computed by the first I/O thread that needs it | The stall still grows with the number of client credentials, and the thread still reads the files. |
| **One verdict for each chain, with a deadline, renewed in the background** | Chosen. |

## Design

Each socket read and write compares the clock with its chain's deadline: the earlier of the chain's expiry, and two
seconds after the files behind the verdict were read. Every 750 ms, one such check starts a thread that reads the files
and moves all deadlines. It verifies a chain only if the chain is new or expired, or the files have changed.

A check that finds its deadline passed renews the verdict itself, before any byte moves. So safety does not depend on
the thread, only latency does. That path runs after a suspension, or if the thread is over 250 ms late.

The thread at first lasted for one renewal, so that none would be missing after a `fork`. The last section says why it now lasts.

Signature verifications in one process with 900 connections to 7 nodes, by count:

| | Before | After |
|---|---|---|
| After the handshakes, and after each change of the files | 1,800 on I/O threads | 14 in the background |

## What remains

Handshakes still run on the thread that connects or accepts. Accepting one reads the files if no renewal has done so in
the last second.

## The first second was still slow

With this design, the first second of all eleven runs that we examined still had a read p99 of 38 to 106 ms. "In the background" was wrong
for `bench`: each of its 48 clients has its own table, and a thread inherits the one CPU of the load thread that starts it. A profile showed 210 ms
of `trust` threads within a quarter of a second, which verified chains that a handshake had just verified, to learn their expiry.

A lone certificate's verdict now starts from its handshake. The verifier states its expiry before it checks any signature. A chain with
intermediates is still verified once in the background. One table for a whole process was the alternative, but it would share locks across a `fork`.

## Starting the thread was the rest

Second 0 still had a read p99 of 6 to 40 ms, also without steal. A throwaway probe listed each gap between a load thread's turns, with its CPU time.
Nearly all threads stopped at the same moment for 5 to 20 ms, off the CPU and outside the run queue, about 750 ms after their clients were created.
That is the first renewal, at which 48 clients each started a thread from a socket call. We take the wait for the process's `mmap` lock.

Each table now starts one thread when it is loaded. The thread sleeps on a channel and ends with the table. A child of `fork` needs its own client anyway.

| Second 0, on Zen 3 with under 0.5% steal | Read p99, ms | Longest delay of a load thread, ms |
|---|---|---|
| Before, the five runs with the probe | 0.6, 1.1, 8.6, 10.7, 12.4 | 9 to 20 |
| After, seven runs | 0.4 to 0.7 in six; 15 in a VM's first run, inside the servers and not traced | 1 to 2 |

Wrong guesses: the host's wake-up of idle CPUs, page faults, and cold caches. A profile on three threads showed nothing, since the wait uses no CPU.
