# Intermittent failures of the PostgreSQL tests

A model found these by repeated runs and by reading every test. In each case the test was wrong.

| Assumption | Why it is false | Seen to fail | Now |
|---|---|---|---|
| The last name in `chunks/` is the newest chunk. | A name starts with a random uploader id. | In 5 of 10 runs | The test damages every chunk of the last shutdown. |
| Decoding reads the record of `pg_log_standby_snapshot()`. | That function does not flush. | Once | The test flushes. |
| A process can be stopped at any time. | The heartbeat holds `WALWriteLock` during a flush, and a promotion waits for the startup process. | No | Both are stopped when they are idle. |
| A stream follows a backup from `pg_basebackup --slot`. | [It may not](../bugs/postgres/bug-pgfail-known-28-stream-refuses-true-primary.md). | No | The tests use the documented steps. |
| The ports of `restore --dir` stay free. | Nothing reserves them during the restore. | No | The cluster gets new, reserved ports. |

## Forks of the test process

Until [each test got its own](../design/operations/test-runner.md), all tests shared one process, which forked for every node and every `psql`. A fork blocks page faults and allocations in all threads. With a
32-thread runtime for each test and imports inside it, the process reached 2 GB and 1,366 threads. Short tests took a minute while 40% of
the CPU time was idle, and the proxy between a compute node and the log stalled with them.

These figures are from the first 150 s of 32 concurrent tests on 12 cores of a machine with a load average near 240.

| Harness | Memory | Tests completed | Delays of a timer over 1 s | Longest delay |
|---|---|---|---|---|
| A thread for each core, imports in the process | 1.6 GB | 8 | 842 | 6.4 s |
| Two threads, imports in a child process | 0.3 GB | 33 | 398 | 3.2 s |

**Failed attempt.** A fixed `M_MMAP_THRESHOLD` also kept the process small, but an import then took up to 90 s.
