# Running stock PostgreSQL on the cluster

**Problem.** PostgreSQL forks a process for each connection and knows only files. The cluster's client is async, keeps a
connection to every worker, and a fenced writer is one session. Everything below was designed and reviewed by a model.

## Where the client runs

| Option | Verdict |
|---|---|
| A client in every backend | Not built. It saves two wake-ups a read, but needs backends x workers connections, a TLS handshake for each, and a writer session that moves between processes. |
| A client in a background worker | Not built. It has the same hop as an agent, with threads inside a PostgreSQL process. |
| An agent process, and a library that uses only `std` | Chosen. The agent must exist anyway, to restore the directory. |

A library without dependencies builds with one `rustc` call, so the build script embeds it in the binary. `cargo install` cannot
install a shared object, and the two can never differ in version.

## Decisions

- **No page history for a start.** The first plan kept a lease at the last checkpoint, because recovery read pages at old LSNs.
  Instead, catch-up skips every page and only extends files. One record, truncation, reads a visibility map page that it does not
  name; its buffer is dropped afterwards. Replay without pages ran at 530 MB/s (915 MB of heap inserts in 1.7 s).
- **One timeline.** A stock promotion starts a new one, so every read node, the cutter and each snapshot would need timeline
  history. The log cannot fork, so the library makes a promotion end like crash recovery.
- **Read nodes use the stock WAL receiver.** Blocking inside a hooked `pread` would have needed our own interrupt handling and
  conflict timing. The protocol took 150 lines and brought xmin feedback with it. The xmin travels as a tag on the node's lease,
  so it expires when the node dies.
- **Retention reads the page and the file.** "An init fork exists" does not identify every unlogged relation: an index build and
  `SET TABLESPACE` write the main fork first. An LSN does not either ([why](../../bugs/postgres/bug-pgread-imported-unlogged-index.md)), so both count.
- **No list of retained pages.** The sweeper walks file extents with `SEEK_DATA`, so no queue can overflow. After loading 770 MB,
  4 MB remained under `base/`.
- **Free space maps load after the start.** They are 1/4000 of the database and only hints. Inside the snapshot they would make
  start time grow with size.
- **Import through the archive.** Appending page images to the log needs as many positions below the backup's LSN as the data has
  bytes. Replaying the backup's WAL during the import also removes every inconsistent position.

## Wrong assumptions

| Assumption | What happened | Fix |
|---|---|---|
| A snapshot's file lengths plus later WAL give the true lengths. | A bulk load logs pages before it extends the file. With `VACUUM FULL` stopped in `smgrextend` by gdb during a checkpoint, the next primary had 0 of 1,000 rows. A test now pauses there. | The library logs a page again if it extends a file after a checkpoint began. The same experiment then gave 1,000. |
| Page servers have no pages of unlogged tables. | The import of a stopped server had them, and rows reappeared when the emptied table grew. | The import skips them. |
| The snapshot's control file has the settings that a hot standby needs. | A read node that started just after its primary failed on `max_worker_processes`. | The agent also scans the WAL that it downloads. |
| A snapshot needs nothing from `pg_wal`. | After an import from timeline 2, the WAL receiver needs the history file. | Snapshots keep it. |
| The regression suite passes with a read node attached. | Its xmin delayed VACUUM and changed query plans. | That test turns feedback off. |

## Independent check

A model that had not written the node read the overlay, the retention rules, redo skipping, snapshots and the commit path against
PostgreSQL's WAL source, and listed the promises in `docs/postgres.md`. It found no lost commit and no wrong page. The first fault test
only counted each client's commits, applied one fault at a time, and never partitioned the primary. The `promises` test records
every transaction and what every reader saw. Its proxy can hold back only the log's replies, so that commits are saved without
the primary's knowledge. Page servers' addresses come from the shard map, so the proxy cuts off only the log.

Two runs of 30 rounds (110,965 acknowledged commits) and two of the pgbench test's 45 (56,253) passed. With a planted bug, a flush
that gives up waiting after 50 ms, both tests failed.

## How a compute node works

`postgres start` is the node's agent. It holds every cluster connection, and writes out a library that PostgreSQL loads through
`LD_PRELOAD` and `shared_preload_libraries`. The library is embedded in the binary, and talks only to the agent.

| Part | Mechanism |
|---|---|
| Commit | `fdatasync` of a WAL segment returns once a majority has saved every complete record, under an exclusive writer. It [releases the WAL write lock](postgres-commit-path.md) meanwhile. |
| Large record | A WAL record above 20 MiB, up to PostgreSQL's limit of 1 GB, is saved in parts and takes effect with the last. The agent holds two copies of it meanwhile. A new primary abandons an incomplete one, as after a stock crash, and a stream completes it. |
| Page read | The agent has its own threads for page reads and for commits. With eight or more CPUs, they and a few backends poll briefly while their cores are otherwise idle. |
| Overlay | A relation file is sparse, with its true length. Reading a hole asks a page server. A written page is discarded unless a rule below retains it, and a background worker punches it out when the rule ends. |
| Page cache | PostgreSQL's processes read and fill it directly. An entry is replaced by a write, and removed by a replayed record or when its file grows to include it. A fill omits pages that changed while it ran. |
| Read-ahead | After three ascending reads and a miss, or a long read of an I/O worker, the agent fills the cache up to 4 MiB ahead of the backend. |
| Metadata snapshot | After each checkpoint the primary archives the changed parts of its data directory, with relation files as lengths. A new node restores the newest one and runs ordinary crash recovery. `surgepage restore` carries one over. |
| Old SLRU segments | A node starts with the newest 32 segments of each SLRU. Opening, removing or listing an older one, or taking a snapshot, waits until it is restored. A restart copies it from the previous run if its checksum matches. |
| Redo | Recovery [skips a record](postgres-skipped-records.md) unless one of its pages is in shared buffers, and reads pages at exactly its replay position. Query conflicts are still resolved. |
| Promotion | It keeps the timeline, because the log cannot fork. |
| Primary lease | A query needs confirmation, at most 50 ms old and from the log, that no other primary has opened. A new primary waits that long. |
| Lease | A read node's lease keeps history from its replay position, and carries its oldest xmin. |

| A page stays on the primary's disk while | Otherwise |
|---|---|
| it has no WAL, or may have a GiST fake LSN | Unlogged relations and index builds lose pages. |
| its relation has an init fork, or is an incomplete copy of such a relation | Unlogged pages with real LSNs are lost. |
| its WAL is not saved yet | Reading it waits for the log. |
| it is a sequence | Values jump by 32. |
| it has the cycle id of a running B-tree VACUUM | Dead index entries survive. |
| a running transaction needs a tuple's command id | Cursors see later changes. |
| it is a visibility map page, before 18.6 | Index-only scans return deleted rows. |
| it has a speculative insertion | `ON CONFLICT` fails. |

These defaults differ from stock PostgreSQL's:

| Default | Reason |
|---|---|
| `checkpoint_timeout = 30s`, `checkpoint_completion_target = 0` | A checkpoint writes almost nothing, and bounds the WAL that a new node replays. |
| `wal_buffers = 16MB`, `wal_writer_delay = 10ms` | WAL is saved in the background, so bulk loads and evictions wait less for the log. |
| `io_workers = 4`, `io_combine_limit = 256kB` | Scans prefetch through PostgreSQL's I/O workers, 32 pages a request. More workers speed up uncached sequential scans, and slow down cached bitmap scans. |
| `hot_standby_feedback = on` | The oldest xmin of all read nodes is `backend_xmin` of `surgepage heartbeat` in the primary's `pg_stat_activity`. |

## Replication from a node

Stock standbys, logical subscribers and `pg_receivewal` follow every change of primary, on one timeline.

- The primary's slots and origins pass to the next primary. A slot is durable once its creation returns, and a crash can move it
  back, never forward. Like a base backup, an import or a restore has no slots.
- A node cannot take over if its `wal_level` or `max_replication_slots` is too low for the slots.
- `pg_wal` and the archive keep the WAL that slots and `wal_keep_size` retain, up to `max_slot_wal_keep_size`. A new node restores
  1 GiB of it before it is ready, and the rest in the background or when PostgreSQL reads it.

## Tests

```sh
cargo test -p surgepage --test postgres
```

They pass on 18.0, 18.6 and 18.7. `SURGEPAGE_POSTGRES_BIN` selects the release. Nodes have a 1 MiB page cache, unless
`SURGEPAGE_PAGE_CACHE_SIZE` is set.

| Tests | What they check | Longer form |
|---|---|---|
| `retention` | Eleven forced evictions pass with all rules, and each fails without its own. | |
| `page_cache` | Writes, replay and truncation at three cache sizes, each failing without its invalidation; scans during transfers. | `SURGEPAGE_READ_NODE_ROUNDS=300` |
| `random_transactions` | Concurrent transactions with cursors, savepoints, upserts, cancellations and every index type give a stock server's results. | `SURGEPAGE_TRANSACTION_COUNT=300` |
| `faults` | pgbench's log of acknowledged commits, every balance and amcheck, while the primary, the log leader and page servers are killed, paused and partitioned. | `SURGEPAGE_FAULT_ROUNDS=45` |
| `promises` | Each promise, from every transaction and snapshot that clients record while faults of the primary and of storage overlap. | `SURGEPAGE_FAULT_ROUNDS=30` |
| `wal_consumers` | WAL, slots, feedback, a subscriber, a standby and `pg_receivewal` through kills, restarts and promotions. | `SURGEPAGE_FAULT_ROUNDS=30` |
| `large_record` | Large messages and updates, and a primary, a promotion and a stream on a log that ends inside one. | `SURGEPAGE_MESSAGE_MEGABYTES=300` |
| `read_node` | Seven kinds of scan agree on read nodes, a stock standby and the primary, during VACUUM and index splits. | `SURGEPAGE_READ_NODE_ROUNDS=300` |
| `metadata` | Files and unlogged tables through kills, restarts and promotions; damaged objects; amcheck on every kind of node from snapshots inside random DDL. | `SURGEPAGE_SNAPSHOT_ROUNDS=12` |
| `suites` | PostgreSQL's regression and isolation suites with 4 MB of shared buffers, then equal dumps from a read node and a new primary. | `SURGEPAGE_POSTGRES_SOURCE=DIR`, `-- --ignored` |

All 122 isolation tests and 229 of the 231 regression tests pass. The other two use refused statements: `database` is excluded
for `ALTER DATABASE ... SET TABLESPACE`, and `tablespace` differs in the error message for one `CREATE TABLESPACE`.
