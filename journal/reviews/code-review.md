# Code review

**Problem.** The code was written in parallel, and the earlier reviews read only parts of it. This review was done by a model.

## Coverage

| Method | Code |
|---|---|
| Read in full, first pass | `surgepage` (source and examples), `postgres-compute`, `postgres-preload`, `postgres-process`, `simulator`, `checker`, `monitoring`, `certificates`, `python/`, and the source of `store` and `controller` |
| Read in full, second pass | `bench`, `sizing`, `probe`, `local-cluster`, `transport`, `disk`, `log`, `log-server`, `archive`, `protocol`, `client`, `page-server`, `format`, `postgres`, and the tests of `store` and `controller` |
| Tests of the binary | All, over the two passes |
| Tools | The whole workspace |
| Used as a new user | The commands with valid and invalid input, both demos, the HTML report, and the Python client |

## Tools

| Check | Result |
|---|---|
| Runs of six equal or similar lines | 100 pairs. Of the 60 longest, one was logic, a test's request setup. The rest are trait signatures, constants and fields. |
| Function bodies that share token sequences, and equal names | Three atomic file replacements, and two "open or create a local cluster". Both are merged. |
| Uses of each `pub` function, constant and field | Two had none. Ten serve only tests or the client's users. |
| Unused dependencies | One, `bytemuck` in one crate. It is removed. |
| Functions over 72 lines, files over 400 lines, comments that tell history | None |

A search by name found neither unused function, because other items have the same names. Marking every `pub` item `#[deprecated]`
with its own message, and counting the compiler's warnings, found both.

## Bugs of the first pass

| Bug | Effect | Fix |
|---|---|---|
| PyO3 converts any sequence of small integers to bytes. | `Batch.write` of `array("q", [1, 2])` saved 2 bytes instead of 16, without an error. | Data is the memory of a bytes-like object. |
| Python has no `must_use`. | A program that submitted batches and closed its writer without waiting lost every batch from the first refusal on, without an error. | `close` returns a failure whose pending append was dropped. |
| The library in PostgreSQL ignored every `fsync`. | A power loss could destroy a finished `pg_basebackup --target=server`. | Files outside the data directory are synced. `server_side_backup_is_synced` tests it. |
| `cluster.toml` was replaced by an unsynced file. | A power loss after `init`, `import` or `restore` could empty it. The file also lost its mode, and a link to it was replaced. | One durable function, shared with the certificates. |
| Only a page server checked its `memory_limit`. | `check-config` and `init` accepted a cluster that cannot start, and `dev up` then refused the corrected option. | They check it before writing. |
| `get-page --relation` ignored the record format. | It called the page of a native cluster unwritten. | It is refused. |
| The checker scanned every truncation for each page. | 400,000 records with 8,000 truncations took 3.9 s of CPU. | A binary search: 2.1 s, in a less optimized build. |

`status` also hid overrides and a follower's full disk, an error in `append --records` named two different lines, and the early refusal
of reads had no test.

A wrong guess: a read node that skips a heap record seemed to miss the visibility map bit that the record clears. PostgreSQL 18.6
names the map page in the record, so the record is replayed whenever that page is in shared buffers.

## Bugs of the second pass

| Area | Bug | Effect |
|---|---|---|
| Log | A replica's disk that returned from another epoch became proven. | It acknowledged entries that it did not hold. See ../design/log/log-consensus.md. |
| | Session ids repeated after a start from empty disks. | An old writer got another writer's acknowledgement for an unsaved batch. |
| | A full leader backlog came before deduplication. | The retry of a saved append got pushback. |
| | A removed page server still counted. | It blocked `force-recover` and, if it had diverged, appends. |
| Page server | `list_pages` ignored its epoch. | A shard copy could take an empty page list from a peer of a lost log. |
| | Nothing limited writers by saved - received, and a worker on a congested link dropped both log sources. | Reads were refused as not yet received. |
| | A throttling copy did not rejoin the in-sync set after a restart. | It no longer limited writers. |
| `bench` | The read-back did not wait for the rebuild of a destroyed only copy. | It reported lost records, and exit status 1, although the archive had them. |
| | The end of a fault always restarted its node. | An overlapping fault ended early, and a destroyed node returned. |
| | The lag bound came from the file. | Under a live override, a run was judged against the wrong bound. |
| | Appends had a fixed 120 s after the last phase. | A heavy overload that still made progress could end without a report. |
| `plan` | It ignored its trial's verdict. | It would have sized a cluster that gave wrong answers. |

`bench` also ignored Ctrl-C while it allocated tmpfs files. It refused an empty fault file, and a scale that left fewer pages than `hot_pages`. The first `bench` bug came from 44
unusual runs: 1 page, 3,000 clients, a lag bound of 525 bytes, fractions of 1, and faults that overlap or hit every node. Most others
came from reading. None of those runs returned a wrong page. Reading `postgres`, `transport` and `disk` found no wrong page or data loss.

Four duplicates had different text, so no tool listed them: the condition for a healthy worker, the memory limit, the bytes of new
pages, and a thread's CPU time. They are merged. The replacement of `cluster.toml` now has a test of its atomicity, link and mode, but
not of its syncs.

One test run in 20 failed because a restarted `dev` cluster probably had a node's port. `dev up` and `restore --dir` reserve ports only until they
exit, so two tests left theirs free while their nodes were stopped. They now reserve them.

## Interfaces

Single runs on 12 busy cores, with data in memory. No interface slowed down with the size of its input, apart from the checker's case above.

| Interface | Small | Large |
|---|---|---|
| `append --records` | 1,000 records in 29 ms | 140,000 in 389 ms |
| `check`, JSON Lines | 4 MB in 56 ms | 402 MB in 2.5 s |
| `check`, binary | | 1.4 million records and 435,000 reads in 0.26 s |
| `log dump` | 2 records in 27 ms | 141,000 in 115 ms |
| Python `get_pages` | 100 pages at 46,000 a second | 140,000 at 100,000 a second |

Of 56 rewritten forms of a configuration and a workload file (line endings, encodings, spacing, odd values), 33 gave the same result
and 23 a message that names the cause. None was misread.
