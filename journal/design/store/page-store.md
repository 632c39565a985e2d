# The page store: one back-linked journal instead of grouped runs

## Problem

The starting design had a memory table of records, checkpoints that write them again grouped by page,
and a cold read of "one image and one or two record fragments". Three requirements pull against that:

- `applied` counts only durable images and drives pushback, so durable metadata must advance several
  times a second. With one grouped run for each checkpoint, a page with k pending records has up to k
  fragments, unless runs are merged, which is compaction again.
- At the rated configuration the lag bound is 3.5% of the data and memory is 10%. The whole backlog
  fits in memory, so grouping would be paid for on every record and almost never used.
- The index must stay under 16 bytes for each page.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Memory table, grouped runs, the log service as the write-ahead log | A restart fetches a whole memory table from the log again, and `applied` needs a second metadata log. |
| Everything in the journal (records and image entries back-linked), the index only a head pointer | Indexing needs the head entry's chain cost, which may be on disk. Old positions of a hot page need skip pointers. |
| Regroup a page's records when they leave memory | It saves images only when the lag is far above memory, and needs a third kind of chain link. |
| **Journal of back-linked records; versions in memory; fuzzy checkpoints of the index** | Chosen. |

The journal is at once the memory table, its durable copy and the index's write-ahead log. A commit is a
flush and two syncs. Instead of regrouping, a page is replayed when its third pending record is about
to leave memory, which keeps the bound of two record reads. The price: write combining stops improving
once the lag exceeds memory.

Images use copy-on-write slots with a sweeping hole-filling allocator, not a cleaner. At one third free
space a cleaner would read and write about one live image for each new one; filling holes copies nothing
and pays with shorter writes.

## What the model test found

The random-history test (crashes, power loss, reordered I/O, shard loading, repairs) failed on its second
seed. Expiry is not journaled, so a page that had settled before a crash could still be active after it,
with a head pointer into reclaimed journal. A later full image left that pointer in place, and the next
record linked to it. A version that leaves nothing pending now also resets the head. 400 seeds then passed.

Writing that test also exposed a gap in the interface: a shard copy that skipped a page whose redo had
failed would have served it as absent. The failure marker is now transferred.

A later change of timing made seed 60 fail with a false checksum error. A running read kept its position
retained, but not its base: replay could add a version below that position, and the older base then expired
and its slot was reused. The checksum stopped a wrong page, but a reclaimed record would have stopped the
process. Such reads now start over from the new version.

## Wrong guess: history fits in memory

The first version had no history file, because 60 s of log is small beside memory at full scale. The
full-rate run scales memory down and keeps 5 s of history: 290 MB of journal for each worker against 320 MB
of memory in all. At a quarter of that run, a worker made 70,000 file reads a second where 45,000 were
expected, and read p99 was 325 ms: a read 5 s back on a warm page followed up to 256 links on disk, one at a
time. So grouping by page was needed after all, but only at replay, when the records are already gathered.
