# Recovery after a power loss that also kills a replica

## Problem

A reboot removes the high-water marks, and a quorum discounts one unproven disk. So after a power loss, one dead machine of three stopped reads and writes.
The only remedy was `log force-recover`, which begins an epoch and so costs PostgreSQL its timeline and slots. `status` named no remedy.
A container's restart also removes `/dev/shm`, and counted as a reboot.

## Options

| Option | Verdict |
|---|---|
| Recover unaided if the archive and the page servers agree with both survivors | Rejected. The last acknowledged append reaches them later than its writer, so their agreement proves nothing about it. |
| Make the survivors proven, as `force_trust` does, without a new epoch | Rejected. The mark would keep that trust, but not that it rests on a statement. A leader elected after a crash would then neither take a random term nor record late evidence of a loss. |
| Begin the epoch, but keep the timeline | Rejected: every client fences on the epoch. |
| **Each survivor counts the named processes as current, in memory** | Chosen. |

The statement names incarnations. A process never changes its disk, so a delayed or repeated request is as true as the first, and a restart ends its effect.
The disks stay unproven until an entry proves them. Everything else is therefore the path of any reboot: a term with 42 random bits, the annotation
`unproven_term`, a wait of 1 s for reports, the [late evidence](late-evidence-of-loss.md), and the gate's check of the archive. No message between replicas changed.

The leader also records a new proof for each lost replica. If that one was only cut off, it is stale until it has caught up.

With a true statement this is plain Raft, so the command's checks only catch a false one. It refuses if a replica's committed log, a page server or the archive
has a later record. A page server that is down does not block it, since it may have shared the dead machine; it is compared when it reports.

The simulator gives a true statement whenever the running replicas need one, with half a chance at each fault, and drops one request in ten.

## The mark of a container

`--mark-dir` names a directory that outlasts the container. Such a directory may also outlast a reboot, with an outdated mark, since the mark is never synced.
So the file ends with the kernel's boot id. A directory on the data's file system is refused, because a snapshot would roll back both together.

A mark that is left behind in `/dev/shm` would make the disk look damaged once the option is removed again. The first start with the option therefore moves it.

A model that had not written this found the reverse case. Three replicas ran with the option, then without it, and then with it again in new containers. Their
outdated marks made all three intact disks stale, so only a forced recovery was left. The data directory now names the mark's directory, and a start
with another one erases the mark that it finds there. The disk is then unproven, as after a reboot.

## The same model's test of `log recover`

Three writers ran throughout, and every acknowledged record was read back. None was lost in 12 runs with true statements: the lost replica returned on its own or an
empty disk, during the command, or in place of a survivor; it was only paused; the command, a survivor or everything crashed meanwhile; two of five were lost. PostgreSQL kept
468 of 468 commits, its timeline, a physical slot, and a logical slot that decoded them all.

A false statement was refused if a page server had the records, and stopped the log if a writer did. With neither, the lost replica returned with 30 kB of acknowledged
records and silently discarded them, in two runs of two. Its disk did not say that they were committed.

## The return of a lost replica after a false statement

A restarted replica knew only the commit index of its segment's start, so up to 64 MiB of saved records looked like the unsaved tail that any deposed leader has.

| Option | Verdict |
|---|---|
| Stop the log whenever a lost replica returns with records that the log lacks | Rejected. Under load a leader nearly always has such a tail, so a true statement would end in a forced recovery. |
| Sync the commit index before each acknowledgement | Rejected: a second sync in every commit. |
| Move the tail to a file, and rejoin | Rejected: a new kind of file, with its own limits of space and its own reader, for a case in which an operator is already present. |
| **Each entry states the leader's commit index, and no leader replaces the rest of the tail** | Chosen. |

The statement is an annotation of about 40 bytes in an entry that is written anyway. After 100 ms without an entry, an empty one carries it. A restart takes it as its commit index,
so the [late evidence](late-evidence-of-loss.md) of a replica applies as if the process had never stopped, and stops the log.

What remains are the last entries before the power loss, for which no disk can know whether they were acknowledged. The first entry of the recovered leader names the lost replicas,
so every later leader also knows them. It sends nothing to one whose records it lacks, and reports `log_replica_keeps_records`. Writes [wait while it runs](../../bugs/log/bug-leads-false-log-recover-keeps-serving.md), although a true statement gives the same state.
The recovered leader begins its stream to such a replica after its own first entry, or one that was only cut off would accept that entry before it had stated its log.

A later `log recover` that counts this replica as a survivor replaces its tail, because the quorum needs it. The tests are `moves::power_loss` in the simulator, with a planted bug,
and `power_loss::false_statement_stops_the_log_once_the_lost_replica_returns`.
