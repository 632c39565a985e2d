# Conditional commits

## Problem

48 processes that made transfers on 10,000 pages ran at 6,970 a second with wrong balances, or at 230 a second with `expected_start`,
which conflicts with every other append. The log has one order, so its leader can check pages instead, as FoundationDB's resolver does.

## A refusal is a log entry

A table with collisions, or a new leader without history, refuses batches that another leader would accept. A writer that lost its
connection may have a delayed copy of the batch in some replica's socket, so "refused" would not be final, and a repeated transfer
could be saved twice.

| Option | Result |
|---|---|
| Refuse without using the sequence number, as `position_mismatch` does | A refusal after a lost reply must end the session with an unknown outcome. Each refusal also aborts the writer's later batches, so concurrent transactions would need a session each: 48 nodes x 256 exceeds the 4,096 sessions. |
| Log the refusal as a JSON annotation | Final, but every replica parses it three times. |
| **Log it as a batch without records** | Final for 20 bytes. It uses the sequence number, so deduplication answers every copy with a conflict, and later batches go on. |

A batch without records that passes its condition is logged the same way. Its retry then gets a needless conflict, which is safe: it has
no effect. Transactions use it to check reads.

## The table of last changes

The calculated chance of a needless refusal for each page, with 32 MiB, by the number of other pages that changed since its read:

| Option | 5,400 (2 ms of the burst) | 400,000 | 1 million | 2.7 million |
|---|---|---|---|---|
| Maxima without tags | 0.13%, so 48% for a batch of 500 pages | 9% | 21% | 47% |
| 64-byte buckets with the four newest (hash, position) pairs | 10^-9 | 0.8% | 13% | 76% |
| **Buckets of eight words, each a 24-bit tag and a 40-bit distance** | 10^-9 | 10^-6 | 0.08% | 15% |

A page that is not in its bucket has changed no later than the bucket's oldest entry. I first built four pairs, having sized them for a 2 ms
window. An overloaded log proved that wrong: 48 writers with full windows were 50 MB behind, and all three runs met needless conflicts. The distance needs a pass over the table
once in 550 GB.

The leader builds the table at the first condition of its term, from the entries in memory, and frees it after a minute without one. It
refuses a position before those entries. So a log without conditions pays one branch for each batch.

The last 256 truncations are kept exactly. A conditional batch that itself truncates needs every changed page of a file, which no hash
table can list. A second key for each file would double the cost of every record, and refuse too much, so the leader scans the log in memory
since the position instead. It keeps a summary of each 256 KiB that it has scanned: the highest written block of each file, and the truncations.
A later check reads only the chunks whose summary shows a change. An exact index of every page in memory was rejected, at an estimated 120 MB.

A refused batch must not reach `IndexGrowth`: it forgets its recent stripes after each invalid batch, and would count every page as new.
So the check splits the batch by itself, before validation.

## Reservations

Backoff alone cannot prevent starvation: a transaction that takes 20 ms never commits on a page that others change every 2 ms, whatever it
waits. So a refused batch can ask the leader to reserve its pages for the next attempt, unless an older transaction has reserved one. Younger
conditional batches that write or truncate those pages, or the holder's truncated ranges, are refused until the holder commits or its time ends. The oldest transaction therefore always
commits. Reservations only cause refusals, so they need no replication. See [transactions](../client/transactions.md).

## Encoding

The condition follows a reserved `expected_start` in the ordinary append frame. A leader of 0.2.0 then answers `position_mismatch`, and a
follower of 0.2.0 forwards it. With a new frame kind, both would close the connection, and the writer would retry forever.

## Measurements

`log_throughput --disjoint-pages --tls --shared-cores 5`, with and without `--conditional`: 48 writers, three replicas on five CPUs of a 2.1 GHz Intel Xeon VM,
in memory, with the release build of 4b2f7c06. No run had a conflict.

| Load | Unconditional | Conditional | Goal |
|---|---|---|---|
| 350 MB/s in batches of 112 records: saved | All | All | All |
| Commit p99, ms | 4.2 | 13.1, 3.7, 3.2 | Under 10 |
| Cores of all replicas | 3.07; 2.81 and 2.86 on random pages | 3.13, 3.04, 3.02 | One more |
| One batch of 4 records in flight for each writer, commits a second | 53,700; 44,800 | 51,000; 46,500 | 90% |
| Saturation, with 3 batches of 112 in flight, MB/s | 640, 622, 642 | 566, 548, 547 | 90% |

**At saturation, conditions keep 85 to 88%, which misses the goal.** The leader's network thread is then the limit, while the unconditional log is limited by its five CPUs.
A condition costs that thread about 70 ns for each record: a second split and a hash, the miss in the table, the check and the update. Sharing the split with validation
would save about a tenth of that, but a refused batch must not reach `IndexGrowth`.

The first measurement, without LTO, gave 397 and 413 MB/s, or 66%. These changes together raised it to 503 and 523: a tight loop loads the buckets, once instead of twice;
an update has no branch; absent reservations are skipped; and [batches are read once for their checksums](commit-tail.md#work-for-each-record). Huge pages for the table gained nothing.
