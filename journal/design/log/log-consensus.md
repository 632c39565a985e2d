# Consensus: our own Raft core, and the stale-disk rule

## The `raft` crate or our own core

| | `raft` 0.7.0 | Own core |
|---|---|---|
| Quorums that depend on each voter's disk | Not offered. We would filter its messages and override its commit rule from outside. | One function, `has_quorum`. |
| Forgetting a restarted follower's acknowledgements | Its follower panics on a heartbeat past its log. | Part of the reply handler. |
| Flow control | Counts messages. | Counts bytes. |
| Entry bytes | Protobuf structs, converted to our wire and disk formats. | The same bytes in memory, on the wire and on disk. |
| Dependencies | Protobuf 2.28 with an open advisory, and no release since 2023. | None. |
| Maturity | Years in production. | New. |

The stale-disk rule changes the two things that the crate's maturity vouches for, elections and commits. Membership is
fixed, which removes the hardest part of Raft. We wrote our own, and paid for it with a model check and a simulator. We
did not build a version on the crate, so there is no measured comparison.

## What counts as proof

The first plan let a restarted replica trust its disk after catching up from a leader that the others confirm. That is
not enough. B votes for E in term 3 and loses its disk. L, C and D confirm that L still leads term 2, and B catches up.
Then D votes for E, who wins with B's forgotten vote, while L commits with B and C.

The shipped proof is an entry that is created after the leader has seen the new process, and committed without counting
it. A candidate that holds a forgotten vote lacks that entry, and a majority refuses it. The same discount then serves
votes, commits and check-quorum, so a cold start needs no special case.

`crates/log/tests/stale_disk_model.rs` explores every state, with the shipped quorum function:

| Rule | Replicas, terms, entries | Result |
|---|---|---|
| Plain Raft | 3, 2, 2 | Loses a committed entry. |
| Proof by catching up, without a new entry or a confirmation | 3, 2, 2 | Loses a committed entry. |
| Shipped | 3, 2, 2 | Safe in 0.3 million states. This size runs in CI. |
| Shipped | 3, 3, 3 | Safe in 9.2 million states. |
| Counting a process that started after the entry or election | 5, 1, 2 | Loses a committed entry. |
| Shipped | 5, 1, 2 | Safe in 9.7 million states. |
| Shipped | 5, 2, 1 | Not finished: no violation in 30 minutes and 5 GB. With the timeouts below it was safe in 66 million states. |

Five replicas with two terms and two entries did not fit in 9 GB.

The five-replica model first found two violations. It allowed a second rollback as soon as the first replica had
recovered. A candidate that stayed open throughout then collected a forgotten vote from each, and in the second case a
deposed leader collected an acknowledgement from each. No rule that accepts four of five can outvote two older disks.

| Fix | Outcome |
|---|---|
| Timeouts on votes and acknowledgements | Shipped first. The model has no clock, so it was weakened to assume them, and rollbacks had to be 5 s apart. |
| Discount two unproven replicas | A cold start would need all five. |
| Pass on what each replica knows of the others' restarts | The second rollback erases that knowledge from the only quorum member that had it. |
| **Count an unproven replica only for an election or an entry that began after its process was known** | Chosen. All counted processes were then running at one moment, when at most one had an older disk. The pre-vote makes them known and the proof entry exists anyway, so it adds no message. The timeouts are deleted, and the original model is restored. |

The model takes a request and its reply as one step, and an older disk as a prefix of the current log. Delayed messages
and real backups are the simulator's job.

Replicas that are known to be stale count for nothing, even when all three vote. Continuing unaided from one survivor
could reuse positions that page servers have already seen, so that case needs `log force-recover`.

## Failover

The election timeout is 450 to 600 ms, with heartbeats every 50 ms and a pre-vote. When the leader's connections close,
the followers start after 5 ms instead, in id order. The pre-vote keeps this safe from one broken connection, because
the other follower still refuses. A process that finds that it was not running for 200 ms reads its sockets before it
acts on a timeout.

Write outages in one `bench` run of month-end.toml at `--scale 0.02`, with three faults of each kind, on a machine with a
load average of 60: SIGKILL 0.04 to 0.08 s, pause 0.45 to 0.53 s, partition 0.45 to 0.49 s. The nine faults caused
exactly nine elections.

## Reused positions

The first guard only refused appends while a worker reported more log than the leader had. A model-labelled review found
the gap: a page server that is down during a forced recovery resumes once the new log has passed it. Epochs close that
gap. Refusing its subscription was not enough, because a worker without a log source serves what it has, so a fenced
worker now refuses reads too.

Two gaps remained, which only the runbook covered:

- A page server that reached no replica never learned of the epoch. Reads now name the client's epoch, which costs 8
  bytes and one comparison. Copies between page servers name it too.
- An epoch began at the survivor's log end, although the survivor's uncommitted tail may differ from what was saved.
  Starting it at the survivor's commit position would be safe, but a restarted replica knows only an old commit position,
  so that would fence every correct page server, and without an archive they hold the only copy of the trimmed log.
  Comparing the term that wrote a position is exact, by Raft's log matching. It costs each worker one small synced
  file for each election, written off its thread.

## Disks and sessions of another epoch

A model-labelled review found that epochs protected subscribers and readers, but not the replicas themselves or the
writers. The simulator never starts a second epoch, so it could not find these. Each has a test with real processes.

| Case | What happened |
|---|---|
| A lost disk returns after a forced recovery. | Raft takes every index up to a follower's commit index as matching. The replica acknowledged the new epoch's entries without storing them, and became proven. |
| The replicas start while no disk is mounted, and the disks return one at a time. | Terms and indexes repeat in the new log. The first disk became a proven follower of the empty log. |
| Every disk is lost, and a writer keeps running. | Session ids began again at the same value. The old writer's append was answered as a duplicate of the new writer's, and was not saved. |

| Option for the disks | Outcome |
|---|---|
| The leader verifies the follower's commit point against its own entry. | It needs a disk read in the reply path, cannot decide behind trimmed log, and misses repeated terms. |
| Compare lineages when a connection opens. | A lineage names positions, and two logs can differ in entries without records. |
| The replica discards its log and copies the leader's. | That disk may hold the only copy of saved records. |
| **Each message names the sender's committed epoch, and a replica ignores an epoch that it does not know.** | Chosen. The epoch takes the frame's request id, which was 0, so the previous release neither sends nor checks it. |

A replica that runs during a forced recovery must follow the new epoch. It adopts the recovery's term from messages that
still name the old epoch, and that durable term is its permission. After a restart, the committed state is that of the
newest segment's header, which has no epoch in a young log. A leader accepts records only after its first entry has
committed, so recovery now takes that entry as committed if records follow it.

Session ids now start at an offset from the random id of the lineage's first epoch.

A survivor that was still catching up from a snapshot had a state ahead of its log, and skipped the new epoch's first
entries as already applied. An entry of a term that the state does not know is now always applied.

Four of five replicas without any record cannot tell a first start from one in
which two of them have lost their disks and the other two have missed every record. We first only documented that. A test then showed
them electing a leader, so a log without records now needs every vote, or a majority of proven disks. Three replicas
already behaved that way.

## What the simulator found

All five were in the first 10,000 seeds. None lost a saved record from the cluster.

| Finding | Fix |
|---|---|
| A single replica led a term before its vote was durable, and could lead it again. | A candidate counts its own vote only when it is durable. |
| A replica that voted in the first election, but received nothing, stayed stale. One more bad disk stopped the cluster. | Voting for a log without records makes a replica unproven. |
| Status showed a replica as recovered before that was durable, which invites the next disk replacement too early. | Status follows the durable record. |
| Bit rot in an entry that the others had trimmed could not be repaired, and blocked the rest of its segment. | Readers find the next intact entry, and a replica adopts a peer's log start. |
| A segment with both header copies damaged cut off all older log on that replica. | The next segment holds a third copy. |

## The rules for appends

| Rule | Detail |
|---|---|
| Atomicity | A batch of up to 20 MiB is saved whole or not at all. One invalid record refuses the batch. |
| Order | A session's sequence numbers start at 1. Only the next one is accepted, and a refusal does not consume it. |
| Retries | A retry of any of a session's last 64 appends gets its original position, across leader changes and trimming. |
| Sessions | There are at most 4,096. Opening another expires the least recently used. None expires by time. |
| Exclusive sessions | Opening one fences every earlier session. Shared sessions are refused until it is closed or, if it has an idle timeout, its holder is silent for that long. |
| Group commit | With several active writers, commits are at least 1 ms apart, or 30 µs for each worker if that is longer, up to 3 ms. An entry that holds every active writer, such as a lone writer's, waits at most for the previous commit. |

## The rules for empty and older disks

A replica cannot tell from its data directory whether that directory is current. So before each reply it writes its
term, vote and last entry to a **high-water mark**, `/dev/shm/surgepage-CLUSTER_ID-REPLICA_ID.mark`. The mark survives a
crash of the process, but not a reboot. Never copy or restore it, and do not restore a machine from a memory snapshot.

| `disk_trust` in `status --json` | At startup |
|---|---|
| `proven` | The directory holds everything that the mark names. |
| `unproven` | There is no mark, as after a reboot. |
| `stale` | The directory is empty, damaged or older than the mark. |

A replica that is not `proven` is recovering: it serves no subscription and no shard map. It becomes `proven` once it
holds a committed entry that was created after it started. Every election and commit needs a majority that remains after
leaving out the stale replicas, or one unproven replica if none is stale.

| Event | Three replicas | Five replicas |
|---|---|---|
| Processes crash | Any two suffice. | Any three suffice. |
| First start, or every machine reboots before the first record | All three are needed. | All five are needed. |
| Every machine reboots | All three are needed. | Any four are needed. |
| One machine reboots, or loses its disk | The other two are needed until it has caught up. | Three others are needed until it has caught up. |
| A majority of disks is lost | Forced recovery. | Forced recovery. |

Saved records survive the loss of any minority of disks, provided that at most one at a time comes back as an older copy
without its mark. The next may do so as soon as the first has recovered; the rule depends on no clock. A single replica
has no such protection.

## The rules for retention

The **horizon** is the saved position as it was `history` ago, or the oldest leased position if that is lower. A lease
is granted only at or above the horizon. It ends after its duration, which is at most `max_lease_duration`, or when it is
`max_lease_lag` behind the end of the log. Leases older than `history` also end, oldest first, before a worker's memory or
disk would throttle writers. Renewing an ended lease fails with `lease_ended`. A new leader restarts every lease's duration.

| Cluster | A replica trims the log behind |
|---|---|
| With an archive | The archived position. It also waits for the checkpoints of workers that reported in the last minute, unless its disk is full. |
| `no_archive = true` | Every worker's checkpoint, and only while each shard has two serving copies and none is moving. With `copies = 1` the log is the second copy and is never trimmed. |

A replica keeps two spare 32 MiB segment files. When its file system or `max_log_size` has no room for them, its disk
counts as full, and the space left is for control entries. A full leader hands over if a follower has room. Without a
majority that has room, writers get pushback.
