# A process for each test

## Problem

CI took 22 minutes on 32 cores, and three of nine loaded runs had a timeout. `cargo test` runs one test program at a time, so most cores
were idle at the end of each. All tests of a program share a process, whose [forks stalled every proxy](../../reviews/postgres-test-races.md#forks-of-the-test-process).
No test had a recorded time.

## Where the time went

One nextest run of 0.2.0's 1,257 tests with 12 threads took 558 s, on a 32-core VM whose load average was 20 to 80. CPU time includes the children
that a test waits for.

| Tests | Count | Sum of wall times, s | CPU, s | Longest, s |
|---|--:|--:|--:|--:|
| `cluster` | 429 | 2,627 | 1,261 | 71 |
| `postgres` | 226 | 2,624 | 2,026 | 66 |
| Simulator | 3 | 154 | 420 | 89 |
| `large_cluster`, `closed_loop` and the consensus model | 37 | 272 | 226 | 47 |
| Store, archive and redo | 170 | 257 | 146 | 33 |

No test dominates: the ten longest are a tenth of the sum. A process test uses less than one core, so the limit was the schedule, not the work.

A clean build of all test targets took 50 CPU-minutes: 34 in this workspace's crates, mostly in code generation for async functions. The first lint
took 15, the wheel 3, and the three releases' binaries 16. These four now run at once.

## Options

| Option | Gain by itself | Choice |
|---|---|---|
| nextest: one queue, a process for each test | All cores work until the end, and no test stalls another's threads. | Chosen. The four tests that ran themselves in a child process no longer do. |
| A weight of two or more for every cluster | None: it would leave more than half of the cores idle. | Only load generators, fuzzers and multi-threaded models have weights. |
| Long tests first | At most the longest test's time. | Chosen. |
| One `initdb` for all tests | 0.8 CPU-seconds in each of about 150 tests, or 3% of the total. | Chosen. An import only reads its source, so nothing is copied. A test's second database runs `initdb`, for another system identifier. |
| One import for all tests | 0.45 CPU-seconds in each, or 1.6%. | Not built. The archive is bound to its `cluster_id`, and clusters with one id share their high-water marks. A copy would need a tool that forges identities. |
| Build no examples for the tests | Their compilation and 15 links. The five largest took 125 CPU-seconds. | Chosen. Clippy checks them. |
| Merge the small test programs | Not measured. 33 of the 56 programs are under 3 MB. | Not built. |
| Python's tests in 8 processes | They take 19 s. The serial time was not measured. | Chosen. |
| Retries | They would hide races, which have [often been bugs](../../reviews/changed-tests.md#intermittent-failures). | Never. |

## Beside other work

One `.ci/run` on 20 CPUs at a load average of 70 to 190 took 30 minutes, and failed 2 of 1,557 tests. [Both waited for the wrong state](../../reviews/changed-tests.md).
Five runs in a row beside busy loops, and a run on two cores, were not made: by that run's time they take about three and two hours.

## Wrong guesses

- We expected `initdb` and the import to be most of a PostgreSQL test. They were 1.3 of its 9 CPU-seconds, on average.
- We expected linking to matter. The time is in compiling: `cluster` alone takes 200 CPU-seconds.

## A trap

nextest hides the output of a passing test, and so the message of one that skips itself. A missing PostgreSQL is now a failure if micromamba exists,
and otherwise `run-tests` ends with a notice.

## Tests of known issues

| Tests | Marker | Accepted failure |
|---|---|---|
| `python/known_issues`, on real processes | `@known_issue`, a strict `xfail` | Only that of `check_promise`. The set-up uses `assert`. |
| Rust, beside the other tests of their code | `#[should_panic(expected = "known issue: ...")]` | Only a panic with that message. |

Such a test must fail in every run, also on two busy cores. Each Python test has a loopback address of its own.
A fix removes the marker and the issue's row.
