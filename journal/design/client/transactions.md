# Transactions

## Problem

With [conditional commits](../log/conditional-commits.md), each engine would still write its own loop of reads, retries and backoff, and
the obvious loop starves slow transactions. `TransactionRun` has that loop's decisions once. Rust, C, Python and asyncio call its two steps.

## Decisions

**One session for a client.** A conflict uses up its sequence number, so concurrent transactions share a writer without aborting each other.

**The snapshot.** `get_saved_position` waits for a commit, so it doubles a transaction's time.

| Attempt | Position | Why it is strictly serializable |
|---|---|---|
| Within 1 ms of the client's last commit, unless a function has asked for its position | That commit's | The leader checks the reads at the commit. An attempt that writes nothing, or whose function fails, sends an empty batch for that check, so "insufficient funds" is never based on outdated pages. |
| A retry without a delay | The conflict's | It was the end of the saved log after the transaction began. |
| Any other | `get_saved_position` | An attempt that writes nothing needs no check. |

Comparing a fresh position with the snapshot, instead of the empty batch, would rerun every read-only function beside any other writer.

**Backoff.** The first retry is immediate. Later ones wait a random time of up to 2, 4, ... 32 attempts' durations. From the third
attempt, a refusal asks for a reservation, and its holder retries at once. The limits were chosen once and not tuned. A queue in the leader,
which delays a refusal until the transaction's turn, would waste fewer attempts, but a writer's outcomes are in order, so it would stall the client's other transactions.

**No time limit.** Only 16 consecutive refusals for unknown history end a transaction, since it would never commit.

## Measurements

48 writers, 10,000 pages, two reads and two writes for each transfer. Three log replicas and two page servers of two workers, in memory, with the clients on
24 CPUs **at a load average of 60 from other work**, so only the ratios count. Runs of 2 s; the first two rows alternated.
`measure_transfers.rs` runs tasks in one process and checks strict serializability. `measure_transfers.py` runs processes and checks the sum.

| Method | Rust: a second | Refusals each | p99, ms | Python: a second | Refusals each | p99, ms |
|---|---|---|---|---|---|---|
| No coordination (wrong balances) | 7,100; 6,080; 5,090 | 0 | 13-21 | 10,510; 9,200; 10,070 | 0 | 8-11 |
| Transactions, uniform | 9,200; 8,210; 9,040 | 0.02 | 13-16 | 21,880; 17,260; 18,520 | 0.02 | 4-6 |
| Zipf 0.5 | 9,300 | 0.05 | 18 | 12,940 | 0.05 | 11 |
| Zipf 0.9 | 1,990 | 1.2 | 232 | 3,120 | 1.3 | 149 |
| Zipf 1.2 | 760 | 3.7 | 249 | 1,110 | 3.8 | 177 |
| Two accounts | 290 | 10 | 248 | | | |
| Uniform, with caches | 4,020 | 0.02 | 34 | | | |
| `expected_start` | | | | 467 | 23 | 513 |

The goals were 20 times the rate of `expected_start`, and 80% of the uncoordinated one. Python has 37-47 times and 184-208%; Rust has 129-177%.
Transactions are faster than no coordination because they skip `get_saved_position`.

With skew, the hottest page is the limit: it takes one commit for each read and commit. At Zipf 0.9 it is in an eighth of the transfers, which is 250-390 commits a second.
On two accounts, the slowest of 48 writers made 11 transfers where the mean was 13, and no transfer took over 285 ms.

Caches cost speed where they rarely hit: each client then still receives a frame for each commit. That was one run on saturated CPUs.
