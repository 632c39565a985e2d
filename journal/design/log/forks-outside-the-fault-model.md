# Forks that the archive's owner does not prevent

Four remedies were examined on paper. The last section has the one that was tried.

| Case | Remedy | Why not |
|---|---|---|
| A clone at the same addresses | The owner names the history id, which changes before the first append after a reboot. | The original still acknowledges appends until its next check, and both already stop at the other's first segment. Older disks would also take the archive, so the current ones could no longer be put back. |
| A false `--old-replicas-are-stopped` | Change the owner, and wait out the old replicas' check of 10 s. | Their appends in those 10 s are lost with or without the wait. If they cannot reach the archive, only a lease on it would stop them, and then every outage of the archive would stop writes. |
| A late upload refuses the new epoch | Change the owner before the comparison, which hides the upload. | The archive is the same as when the old replicas still run and upload. The refusal keeps their acknowledged records, and hiding would drop any number of them. The simulator's `old replicas keep the archive` is that case. |
| A pinned client that no majority answers reads lost records | A history id in every reply with a position. | A position can also come from another process, and then only the lease is exact, which a pinned client gives up by definition. |

One part is closed: replicas of an ended epoch stop at once when a page server or a replica of a later one reaches them, also without an archive.
A replica that restarts without the archive also stops for a peer that the archive has refused. The pinned client's case is [narrower now](../../bugs/client/bug-pinned-client-misses-history-id.md).

## A lease on the archive

The simulator's `moves::forks` has both forks, as tests that are expected to fail. In an experiment, the gate held every replica whose last request to the archive had failed.

| Test | Result |
|---|---|
| A false statement, with old replicas that reach no archive | It passes: they acknowledge nothing once the new epoch serves. |
| A clone at the same addresses | It still fails, since both logs have the owner's epoch. |
| The existing scenarios | Three fail. Two need the log to serve in an outage of the archive, which is promised, and one names another verdict. |

The change was dropped. It would also not save what old replicas acknowledge between the copy of their disks and their next check of the archive.
