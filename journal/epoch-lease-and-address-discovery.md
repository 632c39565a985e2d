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
