# The epoch lease, and how addresses spread

## Problem

Two faults had one cause: a client learned something about the log once and never checked it again.

- With the page servers cut off and the log restarted on empty disks, a connected client read "old"
  at a position at which the new log holds "new". A position is a bare number, so sharing the epoch
  inside one process does not cover a position that comes from another process.
- After `log replace-replica`, nobody but the other replicas knew the new address.

## Options for the epoch

Only the last was built. The others were rejected by argument, without measurement.

| Option | Why not |
|---|---|
| Put the epoch into the position | A position is PostgreSQL's LSN. |
| Ask the leader before each read | 250,000 calls a second, and no read during an election. |
| A page server stops answering when it loses the log | Every loss of quorum would stop all reads. |
| A new epoch takes no append until every page server has joined | Needs no clock, but one dead server blocks a cluster's first start. |
| The client holds a 1 s lease on the epoch, and a new epoch waits 1 s | Chosen. |

A reading client polls each replica every 300 ms, and any other client every second. A read compares
its start time with the lease's end. A new cluster skips the wait once every worker reports that it
is empty.

## What the lease does not cover

A client cannot tell "every replica is paused" from "I am cut off, and the log was replaced". It
refuses to read in both cases, which is less available than before. It keeps its epoch in two cases,
so that reads outlast a lost quorum: one replica with a proven disk names the epoch, or every
replica's host refuses the connection. A wrong page then needs a new log that this client never
reached, a page server that is also cut off, and a position handed over from that log.

## Addresses

The same poll carries the addresses of moved replicas, each with a version. They are not in the
replicated log, because a replica needs its peers' addresses before there is a quorum, and because
a replica of the previous release cannot decode a new control entry.

Page servers' addresses stay in the shard map. Their reports arrive on their own connections and
prove nothing about those addresses, so the leader makes a handshake with each one.

## Failures and wrong guesses

- A test replaced all three replicas within 170 ms, between two polls, and nodes lost the log.
  `replace-replica` now returns only after 1.5 poll intervals.
- The lease first applied to compute nodes too, and a primary that was cut off from the log could
  no longer read. All its positions belong to the epoch in which it started, so it needs no lease.
  A worker instead refuses an earlier epoch at a position that a later one wrote.
- Failing every silent connection would also fail the calls to a paused node. A connection is now
  replaced only if a new one to the same address gets an answer.
- The leader first probed only the servers that report. A server at the wrong address has its reports
  ignored, so it was never probed.

## How each party checks the epoch

A log that starts again from empty disks, or from a forced recovery, reuses positions, so each such start begins an
**epoch** with a random id. The log's **lineage** lists its epochs, and the term of the leader that wrote each position.

| Party | How it is kept from mixing two histories |
|---|---|
| Subscriber | It names the epoch and term of its last position, and is refused as `fenced` if another leader wrote that position in this log. A page server then refuses all reads and keeps its files, until it is restarted on an empty directory. |
| Reader | Each request names an epoch that the replicas confirmed within the last second, and a page server in any other epoch refuses. A new epoch gives out no position for that second, so this also covers a position from another process. Only a majority changes a client's epoch; one replica keeps it, and so does a refused connection at all of them. A client to which all replicas are silent stops reading. A compute node instead keeps the epoch of its start, and exits when that ends. |
| Log replica | Each message names its sender's epoch. A replica whose disk is from another epoch ignores the others and keeps its files, unless it ran during the forced recovery that began theirs. |
| Writer | Every session ends with its epoch. While any worker reports more log than exists, appends are refused. |

A position does not name its epoch. If a client and a page server are both cut off from a new log, and the client still sees an
old replica or only refused connections, neither can tell that a position handed over from that log is not the old one's.
Stop or reconnect the old log's page servers before writing to a new one.

Nodes keep a moved replica's address in `replica-addresses.json` until their `cluster.toml` names a third one. A new client needs one
current address of any node.
