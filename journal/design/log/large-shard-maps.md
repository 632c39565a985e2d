# The shard map of 4,000 workers

**Problem.** With 65,536 shards the map is 4.6 MB of JSON. Each replica parsed it several times under its lock, wrote it at the
start of every 32 MiB segment, and sent it whole to every server and client.

| Option | Result |
|---|---|
| Deltas as log commands | Not built. The state still needs a whole map for each segment, and a version-1 replica cannot apply them. |
| Whole maps in the log, as bytes that are never decoded under the lock | Chosen. Above 64 KiB they get a compact encoding (under 400 kB) once every replica is upgraded. The leader's tables are built beforehand. |
| Deltas computed by each replica from its last 64 maps | Chosen. `get_shard_map` gained a parameter that version 1 ignores, so no negotiation is needed. |

`large_cluster` (an example of the `surgepage` crate) runs three replicas and stubs of 1,000 servers, and loses one server. The
32-core machine had a load average of 56 to 97, so wall times are mostly scheduling.

| | Release 0.1.0, two runs | Now, two runs |
|---|---|---|
| Longest commit while shards move | 615 and 1,410 ms | 20 and 31 ms (45 to 70 in three earlier runs) |
| Longest commit before that | 9 and 7 ms | 12 and 8 ms |
| Bytes for each server and version | 4.5 MB | 3.3 kB |
| Cores of the steady leader | 0.26 and 0.42 | 0.60 and 0.88, for four times the reports |
| Cores of a steady follower | 0.05 and 0.07 | 0.11 and 0.13, with 1,000 polls a second |

Temporary instrumentation timed the thread's CPU under the replica's lock. Committing a map took 0.7 to 4.6 ms in the first
version, because the leader looked up and moved each worker's state with cold caches. With merges of sorted lists and a small
state, it takes at most 0.66 ms, and proposing one 0.6 ms. In an earlier run, a follower twice took 1.8 ms. 52 other steps of the
two runs took 1 to 1.9 ms, 47 of them ticks. The suspect is the scan of last copies while no stub has reported yet. Creating the
cluster holds the lock for 0.2 s.

## Shard count

4,096 shards give 4,000 workers two or three copies each. `init` now chooses 64 for each worker, from 4,096 to 65,536.

| Alternative | Why not |
|---|---|
| 65,536 for every cluster | Each snapshot would have 16 times the objects, and every store and client 16 times the tables. Not measured. |
| A default that follows `cluster.toml` | The file changes as servers are added, so nodes would disagree. |
| Splitting shards | The hash ranges nest, so it is possible. But shard ids are in the store's manifest, the archive's object names and every subscription. Not built: a cluster that was created small still outgrows its count. |

Moves left it to chance which copy is first, and reads prefer that one. The planner now reorders copies once nothing moves. After
growth from 150 to 1,000 servers, a worker has 32 to 34 copies and 16 or 17 first copies.

## Requests to every server

`get_file_size` still asks every worker: a file can be sparse, so its last page can be in any shard. Its merge is now linear. With
4,000 workers it takes 40 to 90 ms, and `status` 60 to 90 ms; each takes 230 to 390 ms when it has to connect.

## A start that never ended

300 real servers asked for the whole map at once. Each reply counted 4.6 MB towards the replica's 128 MiB backlog limit, which
closed the oldest connection before its reply was sent. The replicas sent 400 to 690 MB/s for 38 s, and no server was seen to get a map until the others were stopped.
The stubs had hidden this, since they start with one. A replica now refuses a large map while 32 MiB of others are advancing, and
all 300 servers have theirs within 1.2 s. Refusing is better than queueing, because a caller asks the next replica after 100 ms.
The compact encoding on the wire would cut the bytes tenfold, and was not built.

## The lock, measured again

On a contended 8-core VM, a map version held the leader's lock for up to 1.5 ms to propose, and up to 3.6 ms to commit. Each
step copied the 400 kB into new memory. The state now shares the entry's bytes. In the one run with under 1% steal, one step on the leader
and one on a follower took over 1 ms (1.9 and 1.7), and the longest commit was 11 ms, against 3 before the loss. Three runs with more
steal still had steps of 1 to 5 ms, so the gain is not resolved. **The goal of 1 ms is missed.** Meeting it needs deltas as log commands.
