# Only the command begins an epoch

## Problem

Any term a million above the epoch's first meant "an operator has recovered this log", and terms spread by messages. So a replica that had never joined a recovery
followed one, a leader with a wrong state began an epoch unasked, and so did the 1,900th reboot. The command's shard map was in memory while its other effects were durable.
The simulators had their own atomic imitations of the command.

## Decision

| Fact | Where it is kept |
|---|---|
| The replica has joined, so its epoch has ended | Its durable term is a million above its last entry's. Only `join_recovery` takes a replica with a log there, and it is idempotent. |
| This process may begin the next epoch, from this shard map | Memory. `force_trust` names the incarnation that got the map. |

A joined replica without the permission votes, but starts no election, and reports `recovery_interrupted`. That permits the command again, and the command repeats its own steps if a replica restarts.
`RecoveryPlan` has the checks and the steps without I/O, for the command and both simulators. No stored format changed, and the command of 0.3.0 still works.

| Option | Why not |
|---|---|
| Store the participation and the map in a record | A copy of the disks from that moment would begin a second epoch by itself. A replica without the record could also lead the old epoch with the votes of forced disks, so the term must fence anyway. |
| Count forced disks only in memory, as `log recover` does | A forced empty disk is stale, and that is also the state of a replaced one, which must not count. |

The first version sent `force_trust` as soon as every replica had answered `join_recovery`. The simulator crashed one before its term was durable, and that one never followed
the new epoch. The command now waits until every status shows the term.

A step first counted as a recovery only from a whole million. One seed of 7,000 interrupted the command after its first request: the other replicas elected a leader,
so the joined one's term was 999,999 ahead. They took it, and their next election began an epoch. The threshold is now half a million.

## The position that the command names

It is the survivor's saved position, raised by page servers that hold its tail, and lowered to where a page server's lineage forks. With `saved_records_lost` it is at most the
epoch's first election without proven disks, because later appends may have reused lost positions. Any value from there to the survivor's end is accepted, since scripts pass that end.

| Option for the survivor's uncommitted tail | Verdict |
|---|---|
| Always drop it | Rejected: it may be the last copy of acknowledged records. |
| Always keep it | Rejected: a batch that was refused as a conflict becomes saved, although a page server proves that it was replaced. |
| Refuse while a page server shows that | Rejected: the operator must wipe that server anyway, and the evidence goes with it. |
| **Drop it on that evidence, before the server is wiped** | Chosen. It needs `--accept-loss-after`, like every other change. |

## Test

`moves::rollback` writes a history with reboots and recoveries, copies all disks at a random moment, also between the command's steps, and rolls a majority back to it.
Its operator follows the refusals and the problems' advice, while the command and the replicas are interrupted between steps.

## A tail without evidence

Take a leader that has written a batch and is then cut off. In one run a follower has the batch, and the next leader acknowledges it. In the other none has, and the next leader refuses
it as a conflict. If the other log disks and the page servers are then lost, the survivor is the same in both. Keeping the tail saves a refused batch, and dropping it loses a record that
a surviving disk holds. The refusal itself is not early: it is an entry, and is answered after its commit. Only a change of what the first run stores could tell the two apart.

| Option | Verdict |
|---|---|
| Acknowledge a conditional batch only after a second entry, which states its commit, and drop those without one | Exact, but every transaction would wait for two commits in a row. |
| Refuse a resent batch only once every replica has the new term | The replica in question is usually the one that is down, so transactions would stall after each crash of a leader. |
| Refuse it only once a page server has stored the new term | It covers page servers that were down, but not lost ones, and makes conflicts wait for a page server. |
| Keep the evidence that page servers have | Done: [two ways to lose it](../../bugs/log/bug-forced-recovery-misses-evidence-of-replaced-tail.md) are closed. |

`forced_recovery_without_page_servers_saves_no_batch_that_a_later_leader_has_replaced` shows the rest, and is expected to fail.
