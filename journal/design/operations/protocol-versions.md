# Protocol versions, and one previous release

## The problem

Three releases all called themselves 0.1.0, and a node could not tell which one its peer ran. The methods had grown from 25 to 43 to 53.
Callers took any `invalid` reply for a missing method, in eleven places. One of them, in `log force-recover`, thereby ignored the real refusal of an
excessive term. A shard copy from 0.1.x needed a listing of its own, which could still skip pages. No test ran an old binary.

## The handshake

The preamble already had a range of versions. Nodes of 0.1.x accept any range that includes 1, and answer `1`. Nodes of 0.2.0 accept the same, and answer
a range that includes 2 with their fixed settings.

| Option | Result |
|---|---|
| Send only version 3 | 0.2.0 refuses it, so every connection to it needs a second attempt. |
| Probe for a method that only 0.2.0 has | One more round trip on each connection. |
| **Send 1 to 3, and read the shape of the reply** | A number is 0.1.x, a map of settings is 0.2.0, and an object with `protocol_version` is newer. It costs nothing. |

Without TLS, a replica of 0.2.0 takes a client that offers version 2 for a node, and so does not limit the backlog of its subscription. That lasts only until the replica's upgrade.

The accepting side cannot tell a node of 0.1.x from a client of 0.2.0: both offer only version 1. The first idea was to refuse version 1 if the preamble's
bits name a kind of node. But those bits are set for a whole process, and the monitoring endpoint of a 0.2.0 node connects as a client. So a replica refuses
version 1 at the first replication message or progress report instead.

## `cluster_version`

A replica of 0.2.0 cannot decode a new variant of a control command. From a leader it closes the connection, and on its disk it takes the entry for a torn write.
The raise is therefore an [annotation](../log/replicated-annotations.md), which it ignores, and 0.3.0 gives a replica's directory format version 3 before its first write.

| Question | Choice | Reason |
|---|---|---|
| Does a majority suffice? | No: every replica, and every page server of the map. | A node that is down may return with 0.2.0, and the cluster may then need it. |
| How does the leader know? | From its own handshakes with its peers, and from a field of the progress report. | Nothing new is replicated. A new leader just learns again. |
| Can a statement become false? | A replica can return with 0.2.0 only on an empty directory. After the raise, the replicas refuse it, and such a page server too. | No downgrade has to be designed. |
| A new log? | Its first entry has the raise. | Otherwise every new cluster would run in the old mode until its last node had started. |
| Do clients count? | No. | They are not known, and their programs must keep working. |

A forced recovery from a replica that lacks the raise returns to version 2, and the leader raises it again once every node runs.

## A compute node of 0.2.0 after one of 0.3.0

Compute nodes are clients, so one of 0.2.0 can start after the raise. It cannot list the newer metadata snapshots. The first probe, a changed setting, showed nothing wrong.
The second did: after a clean shutdown of a 0.3.0 primary, a 0.2.0 primary started with an empty unlogged table.

| Option | Result |
|---|---|
| Let the raise wait for compute nodes | The leader does not know the stopped ones. |
| Refuse every exclusive writer of version 1 after the raise | It breaks programs of 0.2.0, and the restart of a primary that is not upgraded yet. |
| **Refuse it while the log has a metadata record** | Only a writer of 0.3.0 sets one. |

A read node of 0.2.0 looks like any other subscriber, so [all of those are refused](../postgres/postgres-full-page-writes.md#read-nodes-of-020) from then on. That refusal now reaches a primary of 0.2.0 first.

## Error text

Five decisions parsed a message: an overload, an unreadable page, the previous interval of a damaged page, a settings mismatch and a missing archive. Each now has a field or a code.
A node of 0.2.0 sends none of the fields. During an upgrade, a copy from such a node therefore retries an unreadable page, and keeps no versions before a damaged one;
reads of those are refused. One parse remains: the S3 library has no distinct error for `NoSuchBucket`.

## The tests

| Option | Cost |
|---|---|
| Fixtures in the repository | A PostgreSQL cluster has about 3,000 pages in each of two stores and the archive, for each of three releases. Fixtures cannot test a running upgrade. |
| Release builds from the history | 96 s each on 32 cores. |
| **Builds from the history with unoptimized workspace crates and shared dependencies** | 11 CPU minutes for the first release and 2.5 for the second, and nothing once they are cached. |

Cargo derives a workspace crate's fingerprint from its relative path and modification times, and `git archive` gives files the commit's time. The script therefore
touches each release's files; otherwise one release could count as built from another's artifacts.

The first native test waited in vain for a snapshot after 2.8 MB of log. A snapshot is due only once the log is longer than the pages, whatever `min_snapshot_distance` says.

## Release 0.4.0

The previous release is now 0.3.0, so every running node knows version 3. Twelve checks that waited for `cluster_version` 3, or handled the reply of a 0.2.0 node, are gone.
A log of 0.2.0 still opens with version 2, and goes straight to 4.

The first plan was to refuse every connection below version 3. But the manual of 0.3.0 lets a protocol client state version 1, exactly as the clients of 0.2.0 do.
Nodes and operator commands differ: they set one of the preamble's three highest bits. The acceptor refuses those below version 3, which also stops `log force-recover` of 0.2.0
before it gives any advice. The two refusals that keep a PostgreSQL node of 0.2.0 from a log with newer metadata therefore stay.

A replica's directory has version 4, since an upgraded replica must not return as 0.3.0 after the raise has counted it.
