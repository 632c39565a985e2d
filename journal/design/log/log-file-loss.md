# Telling a lost log file from a trim

**Problem.** Recovery followed the chain of segments back from the newest and took its end for the start of the log. A
deleted oldest or middle segment therefore looked like a trim, and replicas rebuilt from that one inherited the gap.
Separately, each restart or Raft truncation took a 32 MiB segment, so six restarts filled a 192 MiB log.

## Evidence of a trim

| Option | Verdict |
|---|---|
| Compare the start with the cluster's trim position | That position is not durable, and a full replica trims further. |
| A manifest of all segments | About 1.3 MB for a 420 GB log, rewritten ten times a second (estimated), and one more file to lose. |
| Remove the predecessor from the new first segment's header before erasing | **Chosen.** One 8 KiB write and sync for each trim, off the write path. |

The vote file names the newest segment, so its loss shows after a reboot too. That costs one more 8 KiB write and sync
for each segment on the write path; its effect on commit latency was not measured. New fields go into the records' zero
padding, so the format version stays 1. A first-release header has no record of a trim: its predecessor counts as trimmed
if the file exists at full length, or if the directory has more than 32 files, the only case in which that release
removed one.

## Repair

Refilling a gap in place needs the headers of all the missing segments, and only one survives. So the replica discards
its log and copies it again, but only once a leader of the same epoch has committed without it. Otherwise it refuses.

Two wrong guesses concerned a damaged replica that has no records left, which must not help to start a new log:

- Refusing to start failed the existing test of a damaged tail, where the replica should wait for the leader.
- Refusing every vote for an empty log stalled simulator seed 10, where one disk of a new cluster was damaged.

The rule now is that damaged disks must be a minority of the voters.

## Restarts

| Option | Verdict |
|---|---|
| Zero the tail and append to the same segment | Does not cover truncations, and an older copy of the file could match the mark with other entries. |
| Shrink the finished file | On a full disk each restart frees slightly less than the next one needs. |
| Copy the newest segment's entries to a spare, and free the old file | **Chosen.** No net space, and at most 32 MiB written. |

The simulator now deletes and cuts files, and fails if an undamaged disk reports damage.

## The result of each lost file

| Deleted, cut or outdated | Result |
|---|---|
| A segment before the newest | The replica discards its log and copies it again, if the others have a leader within 5 s. Otherwise it refuses to start and names the file. If no replica has the file, `log-server --accept-loss-before POSITION` treats that part as trimmed. An older version of the same segment is repaired by the first read or the scrub. |
| The newest segment, or `vote` | The replica is `stale` until it has caught up, and `status` names the file. |
| `identity.toml` or `settings.toml`, or a file from another cluster | The replica refuses to start and names the file. |

A running replica exits if a segment is deleted. After a reboot nothing can reveal an older version of the newest segment
or of the whole directory, which the rule above tolerates on one replica at a time.
