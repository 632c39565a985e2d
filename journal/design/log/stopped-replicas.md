# Exits from the rules that stop a replica

## Problem

Three remedies of the runbooks ended in replicas that never served again. A mark names a host's directory and not a disk, yet any mismatch made the disk stale for good.

## Marks

`select_mark` has every rule by which a mark counts as none. The disk is then unproven, as after a reboot, and never proven.

| The mark is void if | Because |
|---|---|
| It names another log | That log began on the empty mount point. |
| The disk has an entry of a later term | The disk has run on another host. |
| It does not match, but the disk has its term and index | The disk holds all that the mark's disk confirmed. |
| It does not match, and its log had recorded a loss, or the archive had stopped it | That log confirms no record, and the remedy is to swap the disk. |

Comparing the vote's term in place of the last entry's was rejected: an older copy can have the same vote and a longer tail that a leader has since replaced.

## A replica that has followed the older disks

| Option | Verdict |
|---|---|
| It votes for the longer log | Rejected: the new leader would have to replace committed entries, and would first take them for lost ones. |
| It discards its log | Rejected: it is then stale, and two rebooted disks are no quorum. |
| **It removes the trailing terms that wrote no record, and becomes unproven** | Chosen. It drops no record, and is then a disk that has missed some elections. |

It does so only if those terms hold the evidence of the loss, and a majority has a longer log: as the leader it counts the rejections, and as a follower it sees such a leader.
No replica of a stopped log has one, because no record follows the evidence. One returning disk is not enough, or it would erase the evidence.
The earlier state comes from the current segment's snapshot. If a segment has begun since, the replica stays, and `status` names `log recover`.
