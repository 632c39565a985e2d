# A model's test of automatic failover

A model that had not written the feature tested it on real processes: three log replicas, two page servers, a mock S3 service and three nodes with
`--role auto --failover-after 1s`, in a test build on one busy machine.

## Finds

Each repeated, and passed without its trigger.

| Find | State |
|---|---|
| [A restart of a streamed server makes a second primary](../bugs/postgres/bug-restart-of-streamed-server-causes-takeover.md) | Fixed |
| [A session that outlasts a promotion breaks logical slots](../bugs/postgres/bug-promoted-session-prunes-catalog-rows.md) | Fixed |
| [A successor with an old `wal_level` never takes over](../bugs/postgres/bug-successor-keeps-old-slot-settings.md) | Fixed |

## Load under faults

The feature's own checker compares acknowledged inserts and their LSNs, and reads its slot only between faults. It checks no read. The new one keeps clients
connected to every node, also to a replaced primary, with `read_consistency = 'latest'`:

- A counter and a ledger show a lost commit, a second primary and a stale read.
- Transfers among 60,000 accounts, with 4 MB of shared buffers, show a stale cached page. So does `amcheck` after each round.
- Three tables are truncated, dropped, emptied and vacuumed while the successor prewarms them, and each node compares them with their generation.
- A consumer reads and advances a logical slot throughout.

Each round killed, paused, partitioned or stopped the primary, or was a switchover. Some also failed the successor at about its fence, a log replica or the archive.
Six runs had 296 rounds, 51 of them with TLS, and 24 without scans on the read nodes. No commit was lost, no read was stale and the slot skipped nothing, but one run
broke the slot, as above, and so ended before its last comparison. Without `'latest'`, the checker reported 105 stale reads in one round.

**Two wrong alarms.** A read node can show a saved commit before the primary does, as a stock standby can; the checker now allows that for the one commit in flight.
In one round, the primary and a read node agreed on a table with the rows of the previous generation. The likely cause is the checker: a transaction whose session
was closed was still committing, so the `DELETE` of the next did not see its rows. Those transactions now take a lock first.

## Other runs

| Run | Result |
|---|---|
| A forced recovery that loses commits and a failover | The nodes restarted by themselves, agreed, and dropped the slot. Two more failovers followed. |
| `log recover` with a dead primary, under that load | No violation |
| A paused, killed or stopped stream | No takeover; `status` named the reason. |
| A primary of 0.2.0 during and after the upgrade of the storage | A node refused to start until the version rose. It then left the idle primary alone, and kept its unlogged table after its shutdown. |
| 12 failovers directly after `PREPARE TRANSACTION`, `ALTER SYSTEM` and an edit, with a reused database OID | Everything was kept, and a physical slot did not move. |
| Two full stops with an unlogged table of 1.5 million rows, and starts with a slow archive | The rows were kept. |
| Eight pauses of the log's leader, with the default timeout; all page servers paused for 10 s | No false failover. The pauses of the leader closed no session. |

## Leads

- A node's resident memory grew from 48 MB to 119 MB over eight restarts inside its process. Descriptors and threads stayed constant after the first two.
- `switchover` to a primary that has just been paused reports success, because that node still holds the session.
