# Automatic failover

**Problem.** Storage outlasted a dead machine, but the database stopped until a person promoted a read node. Restarting the old primary's command fenced its
successor, nothing listed the nodes, and a promoted node began with an empty cache. A fence also had no condition, so a delayed request could fence any later primary.

## Who decides

| Option | Result |
|---|---|
| An outside coordinator, as Patroni has | Not built. The log already has a leader, a fence and every commit. |
| Each node polls the primary's idle time, waits by its priority, and fences | Not built. A deposed leader's idle time can be arbitrarily wrong, nodes cannot compare their lag, and a backoff after crashes needs shared state. |
| The nodes' table as replicated state | Not built. 48 nodes would write 480 entries a second, and a successor leader would still have to measure silence anew. |
| The leader nominates from reports in memory, and checks the nomination again at the fence | Chosen. Nothing new is replicated. Losing the table delays a takeover, and cannot cause one. |

## Design

- **The fence names the session that it replaces.** Every exclusive open does so, and one that must always succeed repeats with the current session. A nominee's
  fence also needs its nomination to hold at that leader, at that moment. So a deposed leader's nomination, or a primary that has returned, fences nothing.
- **Silence is measured on a clock that advances by at most 200 ms a tick and starts with the term.** A pause of the leader, or time without one, is nobody's silence.
  The cost is that a leader change during the 3 s starts them again.
- **A sign of life** is an append, or a report that PostgreSQL answers. Renewals count only for a holder that sends no reports, such as a stream.
- **A hang** is a postmaster that answers no `SSLRequest`, or neither a heartbeat nor a flush in progress. The heartbeat alone would be wrong, because it flushes WAL and
  so waits under pushback. A startup packet would log an error each second for lack of a role.
- **Nominees accumulate**, one more every 5 s, and the first fence wins. Replacing a slow nominee would never end if every start takes longer than that.
- **Only a crash of PostgreSQL backs off**, and from the second on the same node is preferred. Counting every short-lived primary would delay the failover of a
  machine that dies soon after another, which no query has caused.
- **A primary that is cut off closes its sessions, but keeps running.** It cannot tell a partition from an outage of the log. Exiting would turn each outage into a failover
  and discard unlogged tables, and doing nothing leaves its clients in a commit that cannot be cancelled. So a signal makes each backend shut its socket down, and new
  connections get `57P03`, at which libpq tries the next host. The deadline is a file's time, so connections are refused under a paused agent too.
- **After a clean shutdown with unlogged relations**, the nominee starts anew instead of being promoted, since only a start restores them.
- **A switchover is a nomination without the silence.** Shutting the old primary down first would keep unlogged tables, but needs a checkpoint and the archive.

## The cache

A promotion emptied the cache, although replay keeps it exact. It no longer does. That alone is not enough: a read node has cached only what its own queries read, and replay
removes what the primary changes. So the primary lists its buffers and its cache as extents with bit masks, the leader holds the list, and the successor fetches it through
the read-ahead path: continuously at up to 10,000 pages a second, and once more without a limit after its promotion. Loading the pages into shared buffers would let replay
keep them current, but a background worker holds no relation lock there, and replay would slow down.

## What the simulator and the first runs found

- A hung primary whose read nodes all have priority 0 stayed hung for ever (seed 167). A node now restarts PostgreSQL after 30 s.
- The simulator detects a fence without a condition, and a clock that counts leaderless time, as planted bugs.
- With one log replica paused, a node that had just started served no page for 3 s, because each of its page threads waited 1 s for that replica in turn. A switchover to it took 2.1-3.1 s.
  Each new subscription also chose that replica with a chance of a third, and then waited 2 s. Together they probably explain the takeovers of up to 17 s in
  [an earlier test](../../reviews/postgres-metadata-test.md).
- Two slow pauses, of 5.1 and 6.2 s, were the harness: its driver held Python's lock while it connected.
