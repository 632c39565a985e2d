# Start time with old SLRU segments

## Problem

A node wrote every commit and multixact segment before it started PostgreSQL. With 682 MB that took about 1 s, where stock
PostgreSQL on its own disk takes 0.05-0.09 s.

## Options

| Option | Outcome |
|---|---|
| Sparse placeholder files | Not built. A reader that bypasses the library would see zeros, and the start would still create every file. |
| Keep a previous run's files by length and modification time | Not built. They are never synced, so a power loss can keep both and lose the bytes. |
| Absent files, restored in the background and on demand (chosen) | `open`, `unlink` and `opendir` wait, which are all of `slru.c`'s accesses by name and cover base backups. Snapshots wait in the agent. |

A restart moves the old directories aside, and copies a segment from there if its checksum is the archived one.

The cost: a chunk without a good copy is now found after the node has opened, and so after a primary has fenced. The node records it
in the archive and exits. The next start then downloads everything first and can fall back to an older snapshot, and a primary that
has the file archives it again.

## Results

`compute_bench multixacts` (682 MB of synthetic segments), three alternating runs on a shared 32-core machine at a load average of 6
to 35, in seconds to the first answer and to a complete directory listing:

| | New node | All segments | Restart | All segments |
|---|---|---|---|---|
| Before | 1.04, 0.80, 0.95 | 1.09, 0.83, 1.02 | 1.06, 0.99, 1.33 | 1.09, 1.02, 1.36 |
| After | 0.48, 0.46, 0.39 | 0.83, 0.71, 0.64 | 0.44, 0.46, 0.38 | 0.54, 0.57, 0.49 |

Deferral gives the gain in the first answer. Reuse shortens only the rest, from 0.25-0.35 s to 0.11 s with an archive on the same disk.

## Against the release

Three alternating runs with 2a70dea, each binary on its own `dev up` cluster, at pgbench scale 20 and a load average near 10:

| | 2a70dea | Now |
|---|---|---|
| Read-write, 1 client, tps | 598, 634, 693 | 588, 679, 559 |
| Read-write, 8 clients | 3,018, 3,363, 3,866 | 3,091, 3,564, 4,198 |
| Read-only, 8 clients | 75,277, 87,665, 91,984 | 64,939, 95,059, 96,172 |
| Read node ready, s | 0.14, 0.15, 0.13 | 0.24, 0.24, 0.21 |
| Primary ready, s | 0.11, 0.14, 0.13 | 0.28, 0.30, 0.30 |

The lease check's cost is below the noise. Starts are slower, and that is not fixed. A primary waits 55 ms for the previous lease.
The other 90-110 ms are not profiled; the dry run and the `postgres -C` queries, which run in sequence, are the likely cause.

## Wrong guess

The first version also waited in `open` of an SLRU directory. The end of recovery opens it for `fsync`, so a primary still waited
for every segment. The test that makes one chunk unreachable found it.

## Overlapping the steps

A trace showed `postgres -C` (15-25 ms), the dry run (40-55 ms) and more `-C` queries (25 ms) in sequence, between the creation of
the relation files and the WAL download. Now the dry run prints the settings, and it, the files and the download run concurrently. A
restart removes the old relation files in the background. These were measured only together, and the restart not at all.

`compute_bench partitions` on an 8-core VM, in ms to a new primary's first answer after a clean shutdown:

| Partitions | Stock | Before | After |
|---|---|---|---|
| 1, nine starts in three alternating runs | 62-138 | 340-440 | 236-359 |
| 5,000, three starts | 104-134 | 869-979 | 555-704 |

What remains is the first `-C` query, the dry run, the takeover's writes to the archive, 55 ms for the previous lease, and about 30 us
for each relation file. Creating those on demand was not tried: PostgreSQL also finds them by `stat`, `access` and directory
listings, and one missed path would look like an empty table.
