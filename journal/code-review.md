# Code review

**Problem.** The code was written in parallel, and the earlier reviews read only parts of it. This review was done by a model.

## Coverage

| Method | Code |
|---|---|
| Read in full | `surgepage` (source and examples), `postgres-compute`, `postgres-preload`, `postgres-process`, `simulator`, `checker`, `monitoring`, `certificates`, `python/`, and the source of `store` and `controller` |
| Read in part | `transport` (connections, TLS, HTTPS), `disk` (directories, the ring), `page-server` (reads, startup, readiness, scrub), `client` (the writer) |
| Changes that were read | The source changes from 479aa6c to 638528e, except those of `bench`, `sizing`, `probe` and most of the command line. They showed no wrong page and no data loss. |
| Tests of the binary that were read | Commands, help, security, invalid input, monitoring, page server requests, and those of compute nodes except import, stream and large records |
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

## Bugs

| Bug | Effect | Fix |
|---|---|---|
| PyO3 converts any sequence of small integers to bytes. | `Batch.write` of `array("q", [1, 2])` saved 2 bytes instead of 16, without an error. | Data is the memory of a bytes-like object. |
| Python has no `must_use`. | A program that submitted batches and closed its writer without waiting lost every batch from the first refusal on, without an error. | `close` returns a failure whose pending append was dropped. |
| The library in PostgreSQL ignored every `fsync`. | A power loss could destroy a finished `pg_basebackup --target=server`. | Files outside the data directory are synced. It has no test; `strace` shows the four calls, and none for the data directory. |
| `cluster.toml` was replaced by an unsynced file. | A power loss after `init`, `import` or `restore` could empty it. The file also lost its mode, and a link to it was replaced. | One durable function, shared with the certificates. |
| Only a page server checked its `memory_limit`. | `check-config` and `init` accepted a cluster that cannot start, and `dev up` then refused the corrected option. | They check it before writing. |
| `get-page --relation` ignored the record format. | It called the page of a native cluster unwritten. | It is refused. |
| The checker scanned every truncation for each page. | 400,000 records with 8,000 truncations took 3.9 s of CPU. | A binary search: 2.1 s, in a less optimized build. |

`status` also hid overrides and a follower's full disk, an error in `append --records` named two different lines, and the early refusal
of reads had no test.

A wrong guess: a read node that skips a heap record seemed to miss the visibility map bit that the record clears. PostgreSQL 18.6
names the map page in the record, so the record is replayed whenever that page is in shared buffers.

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
