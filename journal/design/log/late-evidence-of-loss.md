# Late evidence of lost records stops the log

## Problem

If a majority of disks return as older copies after a reboot, the quorum cannot show it. The leader refused clients only while a live process knew of a position
beyond its log's end. Two tests showed the gap: once the log had passed that position, a late page server was only fenced, and a late writer's `confirm_append`
succeeded. And when a timely reporter stopped, the log continued after 3 s. In each case the loss was known, and nobody had accepted it.

## Decision

The leader proposes the evidence as an annotation, if a leader of this epoch was elected without proven disks. Only a new epoch clears it, so `log force-recover` runs
despite a proven quorum. That also ends the sessions and caches that hold reused positions.

| Source | Evidence |
|---|---|
| Page server | A position beyond the log's end, or an origin of this epoch that the lineage does not have at its position |
| Replica | A committed entry of this epoch that the leader lacks |
| Writer | A position beyond the log's end, a sequence number that its session lacks or has at another position, or a session id that the log never opened |

A deposed leader sees the same evidence without any loss. Its entry follows one that conflicts with the committed log, so it never commits.

## Options

| Option | Why not |
|---|---|
| Take `is_diverged` in a report as the evidence | A worker stays diverged after the current disks have returned, and would stop the intact log. The report now carries the origin. |
| Put the term into each append's reply, and compare origins for writers too | It changes the append's wire format. The session table already has the answer, and 64 ranges of skipped ids cover sessions that only the lost log had. |
| Refuse only while the reporter lives | Emptying the page server would accept the loss without a new epoch. |
| Wait for every page server after a reboot | One dead server would then stop every restart. |

## Limits

A session that this log has closed proves nothing, and neither does a client of 0.2.0 once the log has passed its position. Without any report, the loss is outside the fault model.
