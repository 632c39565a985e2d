# What the benchmark measures

## Problem

A run held with a hot-page p99 of 93 ms and its archive deleted. Failed reads counted only above 1%, and no timed read
touched a page that had just been written.

## Busy CPU time

| Option | Outcome |
|---|---|
| The worker loop's `busy_seconds` | Rejected. It leaves out the receiving and decrypting that follow an idle turn, every sleep and wake-up, and the other threads. It is wall time, so it also counts preemption. |
| The thread's CPU clock around each turn | Not built: a system call for each turn. |
| **The process's CPU time less polling** | Chosen. Polling is a turn without work between two others without a sleep, and counts for at most 5 us. Anything unattributed is therefore busy. |

## Host stalls

A probe thread on each worker's CPU would preempt the worker that it measures. `bench` instead reads each CPU's steal
counter every 100 ms, which resolves 10 ms, times a 2 ms sleep on the clients' CPUs, and times one direct 8 KiB transfer
every 10 ms. That transfer also waits behind the servers' own requests, so it is an upper bound on the disk's stall.

## The archive

The leader's status would still report an archive that has been deleted. `bench` therefore opens the archive itself,
requires a gap-free range over the whole run, and restores a few shards with the code of `restore`.

## Injected network faults

Sleeping before each write would limit a connection to one batch for each delay. `slow-network` instead queues each
batch with its due time. A plaintext connection has no identity, so the preamble names the kind of process for `partition`.
