# A model's test of announced truncations, full page servers, slow CPUs and read turns

Model-labelled. A model that wrote none of these commits read them, and ran debug builds as separate processes on a busy machine.
No run lost, duplicated or reordered a record, or read a wrong page.

## Fixed

The leader charged an announced batch to the truncation reserves, and again when it arrived. Under memory pushback, a truncation with 6,000 page
records behind 64 appends took 11 s, 19 s and over 20 s, and under 0.1 s behind 63. The announcement now pays only for the window: 0.5 s in three runs.

`test_truncation_passes_memory_pushback_behind_a_full_window` has that case, which fails 3 of 3 runs without the fix. It now sets `no_archive`,
because a server with an archive drops its history and then admits small batches without any announcement.

## Runs

| Commit | Run | Result |
|---|---|---|
| 147dc948 | Three writers repeat 63 or 64 appends and a truncation under memory pushback, with five kills or pauses of the leader. Two runs. | 12,743 batches are contiguous and in order, and 780 reads are right. |
| | The same client against 0.2.0, one run. | Writers wait without an error, and every batch is saved once memory is raised. |
| 67e56813 | The disk fills ten times under inserts into six index types and TOAST, updates, `VACUUM FULL` and `REINDEX`. One run. | 299 statements fail with `ENOSPC`, and nothing panics. The primary, a read node and a new primary after a crash have exactly the committed rows, and pass `amcheck`. |
| | That load for 1 GB of WAL, with 52 MiB of memory and an hour of history. One run. | History is dropped ten times, no statement fails, and the same checks pass. |
| fdb216c5, 05cd3141 | A mock `/proc/stat` gives two replicas 80% steal, or whichever leads. One run each. | One handover, or three in 100 s. No append takes over 20 ms. |
| | The replica without steal is paused 90% of the time. One run. | It takes over and stays, so appends take up to 240 ms. The mock steal slowed nobody. |
| d6d6d0de | 80 clients read 1, 8 or 400 pages at a time from a worker that is paused 70% of the time. One run. | No read fails. The slowest client of each size gets at least 68% of the fastest one's pages. |

abc4d8f9 was only read: the discovery of another leader still ends a tolerated stall.

## Leads, from reading alone

- `SlowCpu` is decided first, even if its only successor has no space or an unproven disk. No transfer then starts, and a partition or a slow disk
  of that leader causes no handover either. It takes three faults.
- A client that waits for a round of backlogs is in their queue. If the disk then stalls, its cached reads wait too.
