# The log orders trimming and the loss of second copies

## Problem

Under `no_archive`, a trimmed log and a single copy must never meet. The guards compared `copies` with what one replica had trimmed. But another replica may have trimmed more, and each may still carry out an earlier limit.

## Decision

Both steps are entries of the log, and the leader proposes at most one of the two.

- A replica trims only after a committed trim position. The leader proposes the first when its log has a second segment, or lacks space, and only while its newest map has two copies of each shard.
- After that entry, the leader refuses a map that gives up a second copy, and a replica refuses to start with `copies = 1`.
- A replica whose disk is full trims without the entry, since it may have no room for it. If a quorum is full, the leader proposes the entry with its first trim position. Otherwise the others keep the log.

The entry is the trim position that release 0.3.0 already replicates, so no format changes. The core's status type has no `trimmed`: two callers had read its default of 0.

## Rejected

- **Treating any trim limit as a trim.** The limit follows the first checkpoint, so `copies` could never fall.
- **Withdrawing the limit.** That needs an answer from every replica, including one that is down.
- **Proposing the first entry at any position once the log has a second segment.** While one copy was down near the log's start, that entry freed nothing but could never be withdrawn.
  The wiped copy then skipped ahead to copy from its peer instead of replaying the whole log, and in 3 of 10 runs of an earlier reproduction its pages were unreadable for over 30 s after the peer's loss.
  `checkpoint_in_the_first_segment_allows_no_trimming` is the test.
