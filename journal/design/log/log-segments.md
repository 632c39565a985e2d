# The log's segment format

The log needs one sync for each group of entries, at hundreds of MB/s, and recovery that cannot resurrect old bytes.

| Question | Options | Choice |
|---|---|---|
| Truncation | Cut or zero the file; or start a new segment that supersedes the old entries. | A new segment. There is no half-done truncation to recover from, and readers never race with one. It wastes the rest of one file, on a rare event. |
| After a torn write | Repair the tail and append; or start a new segment. | A new segment, at the first append, so a crash loop uses no space. |
| Old contents of a recycled file | Zero the file, which doubles the writes; or make old entries invalid. | A random salt masks each checksum. It also stops a user's record from passing as an entry. |
| File names | Rename on reuse, with a directory sync on the write path; or order by header. | By header. |
| Alignment | Pad each group to 4 KiB; or write the last block again. | Write it again, as PostgreSQL does. Small commits use no extra space, and the core can compute offsets. |
| Replicated state | A separate snapshot file; or the start of each segment. | Each segment. With 4,096 shards that is about 250 KB in 32 MiB, and recovery reads about one segment however long the log is. |
| Torn tail or bit rot | Guess from what follows; or ask the high-water mark. | The mark. Without one the replica is unproven anyway. |

A follower that is behind the leader's first entry gets the current state together with the whole retained log. Starting
it at the snapshot's index would be simpler, but then a rebuilt replica would not hold records that nobody else has
checkpointed yet.

## Faults that other systems have had

| Scenario | Here |
|---|---|
| Blank replicas take part in an election. | The four `*_loses_nothing` process tests, the model check, and the planted bug `TrustStaleDisk`. |
| A half-done truncation leaves old records past the end. | `truncated_entries_never_reappear`, and the simulator's disk errors, which also strike during recovery. |
| Unsynced data is trusted after a process crash, and then power fails. | Recovery syncs the newest segment first. The simulator's disk keeps unsynced writes across a crash and tears them at the next power loss. |
| A replica stays stuck after a full disk has room again. | `full_disk_pushes_back_until_two_copies_allow_trimming`, and the simulator's full disks. |
| Two subscribers join a shared reader, and one undoes the other's rewind. | The shared fan-out never rewinds, and each subscriber has its own position: `subscribers_from_any_position_get_exactly_their_shards`. |
| A slow reader holds the log or stalls writers. | The same test stalls one subscriber. Leases end at `max_lease_lag`. |

## Files

A data directory holds `identity.toml`, `settings.toml`, `vote` and numbered `.segment` files. Each TOML file ends with its
checksum. Segment files are preallocated and recycled, so their numbers say nothing about log order. All I/O is direct.
The disk must write each 512-byte sector atomically. Integers are little-endian, and checksums are CRC-32C.

`vote` and each segment start with two copies of a metadata record, at offsets 0 and 4,096. The mark is one such record.
It has 512 bytes: a checksum of the rest, an 8-byte magic, a `u32` version (1), and its fields in
[postcard](https://docs.rs/postcard) encoding.

| Magic | Fields |
|---|---|
| `SPLGVOTE` | Term, vote, disk trust, cluster id, the newest segment, known damage. |
| `SPLGMARK` | The vote record, the newest segment's salt, the last index. |
| `SPLGSEGM` | Sequence number, random salt, previous salt, whether the log starts here, the boundary before the first entry, a committed boundary, the snapshot's length and checksum, the previous segment's file and header until it is trimmed, cluster id, generation, and the replaced segment's salt. |

At offset 8,192 a segment has a snapshot of the replicated state, and then consecutive entries:

| Offset | Field |
|---|---|
| 0 | `u32` checksum of the rest, XORed with the low half of the salt |
| 4 | `u32` length of the entry |
| 8 | `u64` term, `u64` index, `u64` start position, `u64` end position |
| 40 | Commands: `u64` writer, `u64` sequence number, `u32` length, bytes. Writer 0 marks a control command. |

Segments are append-only. After a restart or a truncation, a copy of the newest one without the lost tail replaces it.
A segment supersedes any later entries of the earlier ones. Recovery reads every header, the newest snapshot and the entries after it, and stops at the first invalid entry.

Every read checks the checksums. A damaged entry is fetched from another replica and rewritten in place. A scrub reads
all but the newest 64 MiB at 5 MB/s, with ten minutes between passes.

## The data directory

| File | Contents |
|---|---|
| [`identity.toml`](../../../crates/disk/src/directory.rs), [`settings.toml`](../../../crates/log-server/src/fixed_settings.rs), [`import.toml`](../../../crates/log-server/src/import_record.rs) | The cluster and node, the fixed settings, and whether pages were imported |
| [`gate.toml`](../../../crates/log-server/src/gate_record.rs) | The replicas' addresses, and any refusal to serve |
| `vote`, `*.segment` | The term and vote; a state snapshot followed by entries. [Layout](#files) |
| [`mirror/`](../../../crates/log-server/src/archive/mirror.rs), [`metadata/`](../../../crates/log-server/src/archive/metadata_copy.rs) | Copies of the archive objects that a database needs to open |

The [high-water mark and the witness](../../../docs/architecture.md#empty-and-older-disks) are outside the data directory.
