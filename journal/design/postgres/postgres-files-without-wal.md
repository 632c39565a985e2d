# PostgreSQL's files without WAL

## Problem

Everything outside relation pages was one object, copied up to 300 ms after a checkpoint or an edit. Tests showed a lost
`ALTER SYSTEM`, a promotion that published an old `pg_hba.conf`, an archived typo, and empty unlogged tables after a clean restart.

## Where small files become durable

| Option | Outcome |
|---|---|
| A WAL record for each file | Rejected. Slots are saved during the shutdown checkpoint, when no WAL may be written, and keys would reach every WAL consumer. |
| The archive, fenced by an empty append | The log refuses empty batches, and a deliberately mismatched append can end the session during a failover. |
| The archive, fenced by a registration object (chosen) | Needs no protocol change, and works while the log is unreachable. `ALTER SYSTEM` now fails during an archive outage. |

The hook is `rename`, because the `fsync` after a slot's rename is in a critical section, where a failure is a PANIC.

Edits are checked with `postgres -C` on a copy of the exact bytes to be archived. A full dry run would need the port and a second
set of shared memory. A value that `ALTER SYSTEM` accepts is archived even if it fails the check, because it was acknowledged.

## Clean shutdown

A start from a shut-down control file loads statistics and the unlogged LSN counter by itself, but writes no WAL. A kill after a
change of an unlogged table would then bring the old rows back. Clearing `wal_log_hints` in the restored control file makes
PostgreSQL flush a parameter-change record before it opens, so "the log ends at the shutdown checkpoint" holds at most once.

## Chunks

Content-addressed names were rejected: a replaced primary could delete a chunk that its successor has just reused. Packs were
rejected because one live segment pins a whole pack. Shared chunks removed the redundancy of 16 full snapshots, so every object
is stored twice.

With 682 MB of multixacts, nine alternating starts on a shared 32-core machine at a load average of 47 to 89:

| | Start | Agent's peak memory (six runs) | Archived for each idle checkpoint |
|---|---|---|---|
| Stock, on its own disk (six runs) | 0.05-0.09 s | | |
| `cp -r pg_multixact` (three runs) | 0.89-1.19 s | | |
| One object | 1.76-2.81 s | 1.4-2.0 GB | 6.2 MB |
| Chunks | 0.84-2.05 s, median 1.0 | 140-165 MB | 0.27 MB |

Six of the runs with chunks transferred 32 pieces at a time and three transferred 16, with no difference above the noise.

The rest of the gap to stock is writing 682 MB to an empty directory. [postgres-start-time.md](postgres-start-time.md) takes that out
of the start.

## Replaced primaries

A lease of seconds would delay every failover by as much. A check for each statement costs a round trip. The lease is therefore
50 ms and renewed on demand, and a new primary waits 55 ms. Either the log or the archive can renew it. The first version made one
statement wait for each renewal. In a 3 s run of one client on the loaded machine, the 80 slowest statements (one for each renewal)
took 0.29 s, so renewal is now asynchronous. Its remaining cost is unknown, because runs of one binary varied threefold.

## Wrong guesses

- One fixed directory for configuration checks: a cancelled check deleted the files of the next one, and a shutdown failed.
- Leaving a correction made while the node was stopped to the background task: a kill right after the start lost it.
- `pg_ctl stop -m immediate` as the oracle of a crash: the postmaster still writes `pg_stat_statements.stat`.
