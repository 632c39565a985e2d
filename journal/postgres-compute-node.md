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
- **Retention reads only the page.** "An init fork exists" does not identify an unlogged relation: an index build and
  `SET TABLESPACE` write the main fork first. So unlogged pages must never carry a real LSN. The only ones that do are copies of
  an init fork, and the library rewrites those.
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
