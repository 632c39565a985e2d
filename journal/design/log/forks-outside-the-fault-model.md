# Forks that the archive's owner does not prevent

Four remedies were examined on paper, and none was built.

| Case | Remedy | Why not |
|---|---|---|
| A clone at the same addresses | The owner names the history id, which changes before the first append after a reboot. | The original still acknowledges appends until its next check, and both already stop at the other's first segment. Older disks would also take the archive, so the current ones could no longer be put back. |
| A false `--old-replicas-are-stopped` | Change the owner, and wait out the old replicas' check of 10 s. | Their appends in those 10 s are lost with or without the wait. If they cannot reach the archive, only a lease on it would stop them, and then every outage of the archive would stop writes. |
| A late upload refuses the new epoch | Change the owner before the comparison, which hides the upload. | The archive is the same as when the old replicas still run and upload. The refusal keeps their acknowledged records, and hiding would drop any number of them. The simulator's `old replicas keep the archive` is that case. |
| A pinned client that no majority answers reads lost records | A history id in every reply with a position. | A position can also come from another process, and then only the lease is exact, which a pinned client gives up by definition. |

One part is closed: replicas of an ended epoch stop at once when a page server or a replica of a later one reaches them, also without an archive.
