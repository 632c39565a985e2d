# The checker

## Problem

Every answer of every run has to be checked, including the full-rate run: about 170 million records (22 GB of log),
20 million reads and 3 million pages (24 GB). A checker that shares code with the servers would share their bugs.

## Options

| Design | Cost for the full-rate run | Decision |
|---|---|---|
| Replay in log order with all pages in memory | 24 GB, and a cache miss for each record (estimated) | No: the cluster's data is in memory too. |
| Store record bytes in the history | 22 GB of history (estimated) | Only for JSON Lines histories of other harnesses. |
| Store a seed for each append, sort records by page | 40 bytes a record while sorting, 6.8 GB (estimated) | Chosen, in passes. |

Each pass regenerates all record descriptors (page, length, seed) and keeps 40 million at most, so memory does not
grow with the run. Record bytes are made only when a page is replayed, while that page is in the L1 cache. A page's
digest is computed once for each version that somebody read.

The digest is CRC-32C, because a harness needs that function for the protocol anyway. A wrong page passes with
probability 2^-32. The Zipf tables use `libm` rather than the platform's `pow`, so that a history replays the same on
another machine.

Measured: the reference run's history is 80 MB (22 bytes a read), and its 7.4 million records and 2.3 million reads are
checked in 1.1 s on 20 cores (8.5 s of CPU). 324 million records took under 110 s on a 4-core VM with 16 GB.

## Several client machines

Each machine used to check its own reads, so each replayed every record. A pass keeps 40 million records and regenerates all, so the
3.4 billion of a full month-end would take 86 passes on every machine: about 1.6 core-hours each, by calculation. The machines now send each other
their reads, and each checks one part of the pages. With 24 machines that is 4 passes. The most written page must still fit in one machine's memory.

## Independence

The crate depends on no other surgepage crate. Its replay follows `docs/record-format.md`, but its author had read the
servers' redo code to write that document, so the two are separate code rather than a clean-room pair. The document's
test vectors were computed by a third, throwaway implementation in Python. A property test compares the two Rust
implementations on damaged pages.

## Wrong guesses

- The read-back first went through the client library in the design. Clients always prefer the same copy of a shard and
  hide a failed one, so half of the stored pages would never have been checked. It now asks every worker directly.
- Every history file stated which share of the pages its machine had read back. A machine that received another one's
  appends then expected that read-back among its own reads, and reported lost records. Only the file of reads states it now.
- Checking refusals looked like a formality. It is the only check that has failed on the real system: see
  [shard-loading.md](../store/shard-loading.md#history).
