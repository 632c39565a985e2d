# One owner for each archive

## Problem

The archive knew only `cluster_id`. A copied configuration, or empty disks, started a second log at the
same positions. Replicas trimmed behind any segment with the right name, and compared one batch, once.

## Options

| Option | Result |
|---|---|
| Owner = the log's first epoch | Stops copied configurations. Copied data directories share the epoch, and even reach the same terms. |
| A random id for each term, in the log | Tells copies apart, but version-1 replicas cannot decode it during an upgrade, and the first copy to hold an election wins. |
| Segments named by their start, created once | No fork can be stored, but an idle production loses to a busy copy, and parallel uploads need a second object each. |
| A heartbeat in the archive, with automatic takeover | A copy takes over whenever production is stopped, which is when copies are made. |
| **Owner = epoch and replica locations, in create-only generations** | Chosen. Replacing replicas one at a time needs nothing. Moving all at once needs `archive claim`. |

Only the last was built. It cannot separate copies that also keep their addresses, as in two network
namespaces. So each replica also compares every segment with its own log. A follower's cache holds 0.2 s
of rated log, less than its polling interval, so it keeps a running CRC at each batch boundary and reads
only the segment's 32-byte header. Of two such copies, the first to upload wins. If both upload at once,
readers refuse the overlap.

An upgraded archive keeps format version 1, so old nodes and programs keep reading it. A new one has a
random id in every header and the path in every checksum.

## Retention

A clock that may advance at most 1.1 times as fast as real time still trusted modification times, which
come from the store's clock. Ages are now counts of the leader's one-second ticks, stored with samples of
the log's end. The same jump could also delete a running snapshot's packs as abandoned.

## Wrong guesses

- Listing a prefix before creating its identity failed on SeaweedFS, which creates a bucket at its first write.
- Requiring the claim before anything else kept retention from running on a full archive.

## The resulting rule

An archive belongs to one log: its [epoch](../../../docs/architecture.md#epochs), at its replicas' addresses or data
directories. A conditional write records the owner, so an S3 store must support `If-None-Match`, and
a directory must support hard links. Replicas refuse every request if the archive belongs to another
log or holds records that they lack: after a copy of `cluster.toml` or of the data directories, a
start on empty disks, or a return to an old backup.

Only a log that has never had a writer creates an archive, and it serves nothing until it owns one.
Any other log keeps serving while its archive is unreachable.
