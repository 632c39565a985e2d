# Feeds: subscribers that forward the log

## Problem

Each PostgreSQL read node subscribed to a replica. With 47 of them the replicas sent 173 MB for 3.3 MB of WAL, which at 350 MB/s is
44 Gbit/s for each replica. The goal was at most 4 times the log from all replicas, 3 times from any other machine, and under 1 s of
delay from any one fault.

## Options

| Option | Verdict |
|---|---|
| [Page servers as relays](relays.md) | Not built. Their relay forwards each subscription separately, so it saves packets and no bytes. Even with a buffer, 47 receivers at 3 times need 15 forwarders, and the cluster has 4 page servers. |
| Compression alone | A factor of 3.4, where 12 is needed. |
| A tree that members find by redirects | Not built. Removing an inner member frees one slot for two subtrees, so the depth grows with each fault. |
| A tree in the replicated state, or from `list_leases` | Not built. A wrong tree costs only time, and a list for every member ten times a second is 3 MB/s. |
| **A heap in the leader's memory** | Chosen. The last leaf takes a failed member's index, so four members change their source and the depth stays minimal. |

The fanout is 2. With 3, or with three roots, frame headers push small commits past both limits, and the depth for 47 is 4 or 5 either way.

## What keeps it correct

A member answers `subscribe` like a replica, and `Subscription` treats its own buffer, a parent and a replica as three sources with
the same checks of range, epoch and origin. Frame boundaries differ between sources, so it drops the entries that it has returned.
A member follows the end of the log even while its application is slow. That application then reads from a replica, and delays nobody.

A member could forge what it forwards. A writer can append anything anyway, so only `writer` and `admin` credentials forward, and
readers are leaves. Two alternatives would let readers forward, and neither was built: a digest of each frame from the replica
costs 6 KB a commit for 47 nodes, more than a small commit itself, and a signature about 50 us for each node and frame.

## Faults

Each reply of the leader has the saved position. A member that lacks the position of 3 to 6 replies ago, by its depth, subscribes to a
replica and reports its parent. Counting replies instead of time keeps a member that was paused from reporting a healthy parent.
A new parent's connection opens before the old source closes, so a firewall between members costs no delay: after three reports, a
member stays on a replica for 10 s.

### Members without enough CPU time

With 48 caching clients on a saturated machine, the replicas sent up to 11 feeds. Reading the code gave four paths to a replica, which all open when every member lags at once:

| Path | Remedy |
|---|---|
| A member left a lagging parent at once. | It reports the parent, and keeps it until the successor has answered. Each recent report doubles the allowed lag, up to four times. |
| Each reported parent was a leaf for 10 s, so the relays became too few for the leaves. | The earliest penalty then ends. |
| Every member with three reports used a replica. | At most two do, and further reports are ignored. |
| A cache that fell behind its own member's buffer subscribed to a replica. | It empties itself, and continues at the newest frame. |

So the leader assigns at most four members to the replicas, which a test checks under random reports. A member that is over 2 s behind its parent's buffer still catches up from
a replica. [The cache's runs](../client/page-cache.md#measurements) have the counts. The results below precede this change, which should add up to one assignment, or 100 ms, to the lag after a pause.

## Results

`compute_bench read-nodes --rates 5 --seconds 5 --backlog 0 --shared-buffers 16MB`, 47 nodes on 24 cores at a load average of 50 to 85.
Bytes are TCP's acknowledged bytes between the processes over 3 s, with all control requests.

| | Before | After |
|---|--:|--:|
| From the replicas to read nodes, in multiples of the log | 52 | 2.41 |
| From the busiest read node | 0 | 0.59, so LZ4 gains a factor of 3.4 |
| Largest lag of the others while a root is paused | | 506 ms |
| The same after a root is killed | | 172 ms |

Only a root compresses; the others forward its bytes. The replicas do not compress, because their CPU is on the commit path.

## Limits

- Nodes whose replay is over 384 MiB behind each read from a replica, at the speed of their replay.
- A member listens at the address from which it reaches a replica. Behind address translation, the others cannot reach it.
