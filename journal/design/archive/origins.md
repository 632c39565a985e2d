# Origins in the names of the archive's objects

## Problem

A forced recovery reuses positions, and the archive named its objects by position alone. A request that was sent before the recovery can arrive at
any time after it. Five mechanisms each covered a part of that:

| Mechanism | What it missed |
|---|---|
| An owner check before each attempt of each upload | A request that was already sent, the S3 library's own retry, and the repair of a damaged segment. It also put four serial requests before each upload. |
| Readers compare overlapping segments | They could only refuse both, until an operator moved one out. |
| A takeover deletes PostgreSQL's manifests past the log's end | Those that arrive later, and those of WAL that the survivor's unsaved entries replace. |
| The orphan rule: a later primary's entry at an earlier position exposes a manifest | Manifests that name no primary, as those of `end-stream`. |
| `takeovers/` records each primary's first leader, and a start deletes what another leader wrote | A restore before the next start. Its first two forms each recorded a wrong term. |

Each was found by a test on real processes after the previous one had been added (journal/bugs/ has them). The common cause is that neither an
object nor the archive said which history it belonged to.

## The format

`ORIGIN` is `EPOCH-TERM`, the leader that wrote the object's last position. Two logs in which one leader wrote a position are equal up to there, so it
vouches for the whole object. All fields are hexadecimal.

| Object | Name | Last position |
|---|---|---|
| Log segment | `log/DIRECTORY/END-START-ORIGIN-TIME` | `END` |
| Page manifest | `manifests/END-START-FIRST-LAST-ID-ORIGIN` | `END` |
| PostgreSQL's snapshot | `snapshots/CONSISTENT-REDO-TIME-ORIGIN` | `CONSISTENT` |
| PostgreSQL's user files | `user-files/POSITION-GENERATION-WRITER-SEQUENCE-ORIGIN` | `POSITION` |

Packs and chunks are reached only through a manifest. An import or a restore writes at the start position, which no leader wrote, so it names no origin;
the restored cluster's log begins its own epoch. No existing object is renamed, since checksums include the path.

Each `owners/` generation holds an `ArchiveLineage` (crates/protocol/src/lineage/archive.rs), whose `includes_object` is the one filter. It does no I/O.

| The object's origin | It counts |
|---|---|
| The owning epoch | Always. Only saved log is archived, and one epoch has one saved log. So an election needs no new generation. |
| An ended epoch | If the log's lineage after the forced recovery has that origin at that position. A partly lost segment is ignored whole. |
| An ended epoch, and either side has forgotten the term | Up to the archived log's end at that recovery, which the new owner has compared with its own log. |
| None | Up to the archived log's end at the first recovery that 0.3.0 records; before that, always. |
| An unknown epoch | A segment or page manifest does, since only an owner writes those: the newest owner object must be missing. PostgreSQL's manifests do not. |

A generation keeps a copy of the log's lineage for each forced recovery, at most 1,024 terms each, so the log may forget terms and the archive's answers stay.

**Readers.** A handle reads the owner at its first listing, and again when a listing shows an epoch that it does not know. A compute node applies its
running log's lineage on top, because a recovered log can serve before its replicas reach the archive. A download fails if a segment that it has used is lost meanwhile.

**Writers** check no owner. A replica uploads nothing in an epoch before that epoch owns the archive, and checks the archive's identity once a second beside its uploads.
A repair writes under the damaged segment's name, and any log with that origin has the same bytes. A compute node's client is pinned to its epoch, so a lost position never
gets a later epoch's origin.

**Retention** deletes hidden segments and page manifests when their positions expire, as it does all others. A wrong answer of the filter thus deletes nothing
early, and lost records stay available to an operator for one `retention`. A primary deletes hidden PostgreSQL manifests at once, since they would keep chunks alive.

**Upgrade.** Release 0.2.0 does not list the longer names. The owner's `names_origins` switches segments and page manifests over. A replica sets it when
`cluster_version` reaches 3, or at a forced recovery. Compute nodes of 0.3.0 always name origins.

## Time

`TIME` is the uploader's clock, in microseconds, once the segment was filled, so its end was saved by then. `archive position` needs only listings, as before, and a
copy of the archive gives the same answers. Segments of 0.2.0 keep their modification times. They precede the others, so the search runs over stamped segments first.
Two uploaders of one range now write two objects, which expire together.

## Room for compression and an index by page

Both were built later, with some changes: see [the index](page-index.md). They need no further change of names or of the owner:

- **Compression.** Every object and every block of a pack has its own header with a format version, and readers already accept several. Version 3 adds a codec byte and the
  uncompressed length. Its checksum stays that of the uncompressed body, because replicas compare a segment with their own log by that checksum alone. They also compare
  the object's size, which version 3 replaces with the header's length. Blocks are compressed one by one, so ranged reads keep working. The owner gets a switch like `names_origins`.
- **The index.** `index/LEVEL/END-START-FIRST-LAST-ORIGIN` holds the records of the shards `FIRST` to `LAST` between two positions, sorted by page and position, in blocks with
  a table at the end. It is derived from archived segments, passes through the same filter, and a missing one costs only time. Each level spans about 16 of the one below, which bounds the
  serial requests of a read by the logarithm of the log since the page's snapshot. Page manifests need each block's first page id, which is a new optional JSON member.
  `shard-log/` is this index's level 0 without the sort by page, and goes when the index comes.
- **Branches.** A branch reads its parent at or below the branch position, which is archived. No later owner of the parent can lose an archived position, so a branch needs
  no lineage of the parent beyond that archive's own.
- **Exact times.** A segment's time bounds its commits from above, and the previous one's bounds little. PostgreSQL's commit records have the exact time, so `--at` reads the segments around it.

## Options

| Option | Result |
|---|---|
| Only the epoch in a name, and each epoch's end in the owner | Wrong. The survivor can hold unsaved entries that a later term replaced, so the ended epoch has two histories below its end. |
| The origin in the header | Every filter would need a request for each object, and two histories would still compete for one name. |
| A new owner generation for each term | The filter would also cover older disks that no process reports. But the owner could then hold the lost history and hide the live one, and elections would write to the archive. |
| Old names count up to the position of the upgrade | A 0.2.0 compute primary may run on after the replicas' upgrade, and its snapshots, with the unlogged tables of its shutdown, would be hidden. The first recovery is the first moment at which an old name is ambiguous. |
| Hide every unknown epoch | The loss of one small object would silently end the archive at the last recovery. |
| Delete hidden segments at once | Saves almost no space, and turns any mistake in the filter into a loss. |
| The time in the header | Seven more serial requests for `archive position`, and a replica could not compute the header that it expects. |

**A missing owner of 0.2.0.** The first claim took a recovery of 0.2.0 for a new one, and hid the later segments. A replica compares the archive before its claim, and an epoch uploads only as
the owner. So verified log of a later epoch now stands in for the missing object (`claim_keeps_the_segments_of_0_2_0_after_the_loss_of_their_owner`).

## What remains

- A forced recovery under 0.2.0 left no record that the filter can use. [Its own two rules](../../bugs/postgres/bug-snapshot-of-wal-lost-before-upgrade.md) still hide PostgreSQL's manifests.
  Nor is there a record if a replica of 0.2.0 changes the owner after a recovery in mid-upgrade, since it drops the fields that it does not know.
- A segment that arrives between the command's check and the owner's change is saved log that the new epoch lacks, so its replicas refuse the archive, as before. Hiding it would need
  origins in `shard-log/` too, and would let a recovery drop archived records that its command never saw.
- Every reader now needs the newest owner. If that is damaged, a restore or a rebuild names it and fails. A compute node whose log never had a forced recovery continues.
- Exact clones at the same addresses share origins. Readers still compare overlapping segments, and refuse both.
- `shard-log/` names no origin. A page server writes a chunk only from log that the leader has verified as archived.

## A segment that precedes the change of the owner

Such a segment holds acknowledged records that the survivor lacks. A second earlier, `log force-recover` itself would have refused, with the same remedy: a restore, which keeps them.
The command succeeds only once the new epoch serves, so no segment refuses an epoch after a reported success. These options come from reading, and none was built.

| Option | Verdict |
|---|---|
| The command changes the owner without a second check | It drops acknowledged records that a restore would keep. It also hides log that was visible, at which a branch or a restore may have started, and they would then read the new epoch's pages. |
| The command checks again, and then changes the owner | It shortens the interval only while the replicas cannot reach the archive. A segment inside it is still refused. |
| The owner changes before the epoch begins | The new epoch's id and lineage exist only after its election, so this needs another owner format. |

## Checks

The simulator's replicas and page servers write objects that arrive up to 5 s late (crates/simulator/src/log/archive_objects.rs). An object must count exactly if the log still has the entry at
its last position. The planted bug `IgnoreOriginTerm` is the first option above. Objects at each replica's saved position caught it at seed 147,
and after other changes in none of 300, since a survivor has only a few unsaved entries. With an object at each term's first records, seed 3 does.

The filter passed 400 of those seeds, and 10,000 seeds of `--moves`, which hid 2,126 late segments. In 334 more cases a segment arrived before the owner changed, and the new epoch was refused.
A run of 10,000 cluster seeds stopped at seed 410, where a worker with damaged pages never catches up; that seed has one replica and no forced recovery.

Without owner checks, twelve uploads of 50 ms plus 140 ms of transfer give 530 MB/s by arithmetic, against 296 before. Twenty give 880, which a test checks on a simulated clock. No real store was measured.

## Wrong guesses

- The simulator first paired a worker's `received` with its `received_origin`. While no shard is ready, the status gives the checkpointed position, and the origin of a later one.
- `Client::get_lineage` looked exact, but took the first frame of any replica. One that lagged by a term gave its own last term as the origin of the saved position, which is
  the very mistake that lets a snapshot of replaced WAL pass. It now moves on to a replica that has saved that position.
