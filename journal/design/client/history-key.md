# A read names its history, not only its epoch

## Problem

When most log disks return as older copies, the log continues in the same epoch and reuses positions. A page server that holds the lost records learns
this from its first subscription to a current replica. Until then it served them: after 2 s without the log, after a lagging replica's frame, or when it resumed from a pause.
Only the reader can bring the evidence, since the server cannot tell this from a plain outage.

## Options

| Option | Result |
|---|---|
| A server without the log refuses reads | Every loss of quorum would stop pinned readers, and a paused server would need a lease of its own. |
| A new epoch after each election without proven disks | Every power loss would end all writer sessions and PostgreSQL's timeline. |
| A history id as a new field of each request | Three requests change, and a client would have to know each server's version. |
| **The request's epoch field holds `epoch XOR history id`** | Chosen. No format changes. Terms have a [history id](../log/random-terms.md) only once every node runs 0.3.0, and until then the key is the epoch. |

## Details

- `get_log_view` states the history id of the replica's last entry, and a client needs a majority for the pair. That majority overlaps the one that committed any later history.
  The highest term of any majority was rejected: one returning disk with the lost history could have it.
- A worker accepts the key of any term that it knows in its epoch, so a client that is 300 ms behind an ordinary power loss is not refused. It also accepts the bare epoch, which clients of 0.2.0 send.
- The first guess was that this suffices. But the older disks confirm the lost history until their election, so a reader's lease on it can outlast the first new record. A new history
  therefore waits out the 1 s lease as a new epoch does. Writer sessions survive it, so the leader refuses appends meanwhile, with a retryable error.
- A shard copy between page servers names the key too.

## Cost and limits

After a majority of the log machines has rebooted, writes resume 1 s later, and a page server that has not reached the log since then refuses reads.

## Review

A model that had not written this read the client's lease and cache, the gate, the worker, shard copies and reads of the archive, and found no error. It ran nothing.
Three cases stay outside the fault model. Each needs a majority of older disks, and a page server that clients reach but that has reached no replica since.

| Case | Attempted remedy | Why it fails |
|---|---|---|
| A client of 0.2.0 | A server without the log refuses a bare epoch. | Every client sends that until the first power loss, so each loss of quorum would stop pinned readers. |
| A pinned client that no majority answers | It takes the history id of any one current replica. | Its polls then wait 2 s for the silent replicas, which is longer than the lease of 1 s. Without a lease, only a history id in every reply with a position would be exact. |
| The same, in 0.4.0 | It also asks the replicas that answer again every 300 ms. | [It works](../../bugs/client/bug-pinned-client-misses-history-id.md), unless the client reaches no replica. |
| Disks from before the upgrade | Their leader draws a history id if all replicas run 0.3.0. | That state is also a power loss in the middle of an upgrade, where page servers of 0.2.0 would refuse every read. |
