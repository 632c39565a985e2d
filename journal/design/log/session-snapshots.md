# Sessions in each segment's snapshot

**Problem.** Each segment starts with the whole state, and commits wait for its encoding and its write. With 4,096 sessions of 64 results each,
that [stalled commits](../../bugs/log/bug-core-abandoned-sessions-stall-commits.md) every 32 MiB. A result took 12 bytes of varints for its positions, and 11 of JSON for its checksum.

**Floor.** A retry gets its original positions, and another batch with its sequence number gets `invalid`. The checksums for that alone are
4,096 x 64 x 4 bytes, exactly 1 MiB. So no snapshot that holds them meets the 1 MiB of the expected-failure test.

| Option | Full table, with holders | Verdict |
|---|--:|---|
| As it was | 6.78 MB | |
| **Positions as distances, and checksums as 4 bytes** | 2.86 MB | Chosen. It loses nothing, and is below the 4 MiB of one group of entries. |
| Drop or shorten an idle session's checksums | | A late retry would get an unknown outcome, or another batch the original's positions. |
| Appends that tell which results the client has | | It needs a new append frame and a new entry on the hot path, and keeps everything for writers that die with a full window. |
| A snapshot in only some segments, or idle sessions in a file of their own | | Recovery, trimming and the detection of older disks rely on self-contained segments. Only this would remove the stall, and it was not built. |

**Measured** with 4,090 abandoned sessions, five nodes on four CPUs of a busy Xeon VM and one disk, in alternating runs of nine segments. The slowest append of a segment
had a median of 45, 49 and 57 ms before, and 28, 29 and 31 ms after. Without those sessions it was 2 ms. In one profile, a replica spent about 8 ms for each segment
in the allocator, which the copies of the holders use, and 2.5 ms on the packing. A cached encoding of each idle session would save most of both.

The packed form is used from cluster version 4, since a leader also sends snapshots to its followers. It starts with an index that no entry has, so every earlier snapshot still decodes,
and an earlier decoder fails on it.
