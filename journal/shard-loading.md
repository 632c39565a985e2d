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

A copy from a peer has no history before the moment it finished. The first version answered "too old" for such positions, which clients treat as final.
A run with random faults caught it: the other copy was briefly down, and reads inside `history` failed for good. At or after the cluster's horizon the answer is now "unavailable".

A new cluster replays the log from its start instead of copying, so that a server that starts a moment late has the whole history.

Limit: without an archive, if both copies of a shard are rebuilt one after the other while a lease holds an old position, that position is lost.

## Refusing until caught up

A restarted worker opens its port only after its store, and refuses reads until it has reached the end of the log and shortened its long chains.
It never goes back to refusing when it falls behind later: if indexing were the bottleneck, both copies would refuse at once.
If no log replica answers for 2 s, it serves the positions that it has.
