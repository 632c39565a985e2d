# Loading shards

A new server, a wiped or corrupt store, a store that is older than the trimmed log, and a shard move all need the same thing: shards that the map assigns and the store lacks. One loader handles all of them.

## Which position to copy at

| Option | Problem |
|---|---|
| One position for a whole shard, under a lease | The source must keep history for the whole copy, and the log must be kept from that position. |
| The source's newest position | It can be ahead of the target. A page that was truncated in between is missing from the list, and the target would serve it as absent too early. |
| **The target's own received position, for each request** | Chosen. The target subscribes first and copies afterwards, so that position is never before its first record and never after the position from which it serves. The source needs no lease. |

## Batches

Records of a loading shard have no base image, so they cannot be replayed, and they hold the worker's applied position back.
Loading every shard at once would stop writers (for an in-sync worker) or deadlock (for one that stops fetching at its lag bound and then falls behind the source's horizon).
So shards load in batches of about 0.4 s, and a failed batch drops its unfinished shards.

A worker reports a shard as loaded only after a commit, because the leader may then drop the old copy.

## History

At first a copy had no history before the moment it finished. A move then waited for `history` and for every older
lease, and rebuilding both copies in turn lost a leased position. It showed as a rare test failure: of two wiped
servers, the slower one copied from the faster instead of from the archive.

| Option | Problem |
|---|---|
| Copy the pages at the horizon, and replay the log from there | A store has one received position, so only an empty one can do it, and not a move or a repair. It needs a lease for the whole copy, and without an archive up to `max_lease_lag` (500 GB) of log on every replica. |
| Forward old reads to the other copy | The history is still lost with that copy. |
| Put the peer's old records into the journal | They would be pending, and move the applied position back. |
| **Copy each page's versions and the records between them** | Chosen. They go where replayed history already lives: images, and record groups in the history file. One path serves rebuilds, moves and repairs, and the archive produces the same intervals. |

A page is copied newest interval first, so memory does not grow with its history. A page that has not changed since
the horizon still costs one read. Older intervals follow once all of a shard's newest ones are in, because replay can
start then: a hot page's history takes thousands of round trips, and would otherwise hold the applied position back.

File sizes have a history too. Raising it for each installed page must not scan the file's changes, which a long lease
makes many, so the positions at which a file shrank are kept apart.

The store's random test and the simulator no longer excuse any refusal of a retained position on a reloaded shard. That
found one bug: a read that was behind the horizon when a repair restarted it reported damage instead of "too old".

A new cluster replays the log from its start instead of copying, which needs no peer to be ready.

## Refusing until caught up

A restarted worker opens its port only after its store, and refuses reads until it has reached the end of the log and shortened its long chains.
It never goes back to refusing when it falls behind later: if indexing were the bottleneck, both copies would refuse at once.
If no log replica answers for 2 s, it serves the positions that it has.
