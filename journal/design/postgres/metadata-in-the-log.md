# PostgreSQL's metadata in the log

**Problem.** Pages and WAL do not open a database. A node also needs a snapshot (`pg_xact`, the control file, relation sizes) and the durable state
(configuration and slots), and only the archive had them. Four bugs followed:

- With the archive and the primary's directory lost, no node started once the log was trimmed.
- A deleted shutdown manifest looked like a crash, and emptied unlogged tables.
- A silent archive blocked the checkpointer in the save of a slot, and then `DROP TABLE` behind its full request queue.
- `start` and `promote` failed in an outage in which the old primary could have committed.

## Options

| Option | Result |
|---|---|
| Replay the metadata into pages | Not built. It changes the record format, and does not cover files without WAL. |
| All objects as control entries | Not built. Control entries take no positions, so they do fit beside WAL, against an earlier assumption. But megabytes would pass through the commit path at each checkpoint, and old `pg_xact` segments would have to be appended again before every trim. |
| A quorum store of objects beside the log | Not built. It needs its own fence, tombstones and catch-up after a disk's loss. |
| The state in the replicated state, and replicas that pull the snapshot from the archive | Chosen. What must be current is small, and gets the log's fence and durability. What is large is immutable, so any copy is as good as another. |

## Design

The replicated state has one **record**: an opaque value of up to 1 MiB, the object names of two snapshots, and a position.

- Only the open exclusive session sets it. A batch of any other writer removes it, so a primary of 0.2.0, which knows only the archive, cannot leave an outdated one.
- Within its epoch it is the truth. After a forced recovery the newer of it and the archive's state applies, and the takeover uses the archive as before.
- The state is in the replicated state and not in an entry, because every segment starts with a copy of that. No trim can lose a state that the archive lacks.
- History entries that the archive lacks travel in the value, so a successor uploads them. They repeat unchanged files, which zstd removes.
- Each replica copies the named objects, and trims no further than the position. That is the older snapshot's WAL segment, or up to 1 GiB earlier for slots.
  With two snapshots, a replica needs no state of its own: the older one is whole while it copies the newer.
- Both have a limit. Objects take at most half of the space above 192 MiB, and the kept log half of the rest, counted in segment files, since small
  commits take far more disk than positions. Beyond that the replica trims and warns. Writers never wait for a snapshot.
- A node asks the archive for a chunk first, for 200 ms, because that read is what finds and repairs damage. It then uses the replicas for 10 s.
- A clean shutdown ends only after the record names its snapshot. If the primary is killed between the upload and that commit, the next start looks in the archive
  for 3 s, and otherwise treats it as the crash that it was.
- The save of a slot has its own lock, since the upload of a user's file can wait for the archive.

The methods need the writer role. Otherwise every reader's credential could fetch the server's TLS key, which only the archive's credentials could before.
A read node with a reader's credential therefore uses the archive, and `ALTER SYSTEM` waits up to 1 s for its upload so that such a node normally sees it.

## The cost: queries wait for the log

A primary that could not reach the log used to answer queries if the archive had no later registration. The first version of this design overlooked that, and
two tests hung. A takeover with only the log and an old primary with only the archive share no witness, so the old one could answer from its old state.

| Option | Result |
|---|---|
| Only the log confirms | Chosen. New queries on the primary wait during a log outage or an election, as commits do. Read nodes do not use this lease. |
| The archive confirms for a few seconds after the last contact with the log | Not built. Every takeover in an outage of the archive would wait that long. |
| Page servers as the witness | Not built. A restarted server reports an earlier position, so it could confirm a replaced primary. |

## Measurements

Seconds until the command reports, after a crash of the primary of an empty database with a logical slot. Each cell has three runs of a test build on a busy
32-core machine. A mock S3 service delayed or withheld every reply, to the replicas too. Rows, a setting and the slot's changes were checked after each takeover.

| Archive | `promote` | `start` |
|---|---|---|
| No delay | 0.34-0.37 | 0.40-0.45 |
| 150 ms a request | 1.19-1.25 | 2.21-2.38 |
| Silent | 0.58-0.60 | 1.73-1.87 |

In earlier runs of 0.2.0, a promotion took 7.5 s at 150 ms, and both commands failed in an outage. A slow archive now costs more than a silent one, probably because a
takeover loads the snapshot's manifest several times, and each read stays just below the 200 ms limit. It also copied the WAL since the snapshot to
its own directory before the fence, which [has since been dropped](automatic-failover.md).

## What still needs the archive

- Snapshots. During an outage, a `start` replays all WAL since the last one. A promotion does not.
- A clean shutdown, a user's file above 64 KiB when it changes, and a state above about 500 KB after compression.
- The first primary after an import, a stream, a forced recovery or an upgrade.
- WAL of slots beyond the limits above. PostgreSQL opens without it, but `start` and `promote` report later.

A forced recovery keeps the slots if the last primary that the archive or the surviving record knows had shut down cleanly. A primary that took over
in an outage of the archive, and of which the survivor had nothing, was unknown to both, and a [test](../../reviews/postgres-metadata-test.md) showed that its slots were kept.
So the successor of a clean shutdown with slots opens only once the archive or every replica has its record. One fault delays neither. Always dropping the slots
would make subscribers resynchronize after a planned move of most replicas, and waiting for the archive alone would fail a start after one fault.
