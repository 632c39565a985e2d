# A model's review of the store's format version 5

Model-labelled, by a model that wrote none of commits 184c60ff, 1118c48e, 7d5e1ef2 and 5b0ef60f. It found no lost record and no wrong page.

## Code

| Change | Why it is safe |
|---|---|
| Journal tags 251 to 253 | Each field is decoded as it is encoded, and no older entry starts with these bytes. Only a manifest of version 5 commits them, and older binaries refuse a store if any copy of the manifest is newer. |
| A longer compaction cycle | Only the pace changes. A scarce disk still shortens the journal. |
| `checksum/avx512.rs` | It takes only an array of one page, after a check of the CPU's features. Its loads go through bounds-checked slices. The test against the library covers 64 alignments, but only on a CPU with VBMI2, as this one was. |
| The bitmap of ready shards | Its fields are private, and its one setter serves both updates and recovery. |
| Larger record buffers | Recovery's arena has a limit of 0, so recovery reserves no extra bytes. |
| History lists that shrink | The heap total is updated around each change. A unit test now checks the retained entries, the capacities and the number of reallocations. |

## Processes

Each run of `bench` wrote 1.5 MB/s for 100 s to 20,000 pages, on an overloaded machine. Every answer was right.

| Run | Faults | Checked pages |
|---|---|--:|
| One copy, `memory_limit = "64MiB"`, upgraded under load from 0.2.0 | The old binary is killed, and the new one 8 times, 0.5 to 9 s after a start | 79,533 |
| The same from b4d03ad8 | The same | 78,560 |
| Two copies | 6 kills, one of them of both servers, and a wipe | 107,525 |
| Two copies, `--policy eager --compress-images`, two runs | The same | 106,200 and 105,783 |

Both old binaries refused the version 5 store, named both versions and changed no file. Stores of 0.1.0 and 0.1.1 were opened only from the tests' fixtures,
and power loss was tested only on the simulated disk.

## The replaced test of backlog samples

The old test was wrong. Before 184c60ff, with 30,000 records, the error of one median of 32 samples was -19% to +37% over 24 seeds, against a tolerance of 33%.
The replacement halves the tolerance for bias, but errors of opposite signs cancel in its sum. So the test now also bounds each seed's error to a sixth, with 512 samples.
That error was within 8% over the same 24 seeds.

## Memory after a wipe

In the runs with eager replay and compression, a page server exceeded its memory limit of 151 MB late in the run, after the wipe.
It is no regression, but the [known issue](../../docs/known-issues.md) of archive reads that sort unindexed log.

| Build | Peak memory in the review, MB | In a second series |
|---|---|---|
| b4d03ad8, release | 145, 137 | 193, 234 |
| A later commit with store version 4, debug | 202 | |
| Store version 5, release | 166, 140 | |
| Store version 5, debug | 233, 187 | |
| A later build than b4d03ad8, release | | 141, 181 |
| A later build than b4d03ad8, debug | | 152 |
| The latest build, release | | 135; the wiped server recovered in 4 s, before the kill |

The second series has the same rate, duration and page count, and 1,000 reads a second. It wipes server 0 at 55 s and kills server 1 at 75 s, after five earlier kills.
It sampled `/proc/PID/status` each second, and in some runs the mappings and the threads' CPU time. The machine's load average was 40 to 120.

| Control, with a later build, one run each | Peak, MB |
|---|--:|
| No faults | 135 |
| No kill after the wipe | 132 |
| `--no-archive` | 119 |
| Default policy without compression, where the wiped server recovers in 9 s instead of 24 to 30 s | 135 |

**Cause.** The excess appeared only when the peer was killed while the wiped server was still loading, so that some shards had no ready copy. Reads then go to the archive.
The thread `archive-reads` sorts the log that the index lacks, three parts at a time, outside its cache of about 26 MB. At a peak of 178 MB,
the process had 15 separate mappings of 3 or 6 MB, which came and went each second. The page cache was empty, so the governor had nothing to evict.
The indexer then logged that it had no room for its 67 MB, which leaves more log unindexed. The thread still worked 25 s after the restart.

**Wrong guesses.** The debug executable adds only about 5 MB (`RssFile` of 28 against 23 MB), and `RssAnon` reached 170 MB in b4d03ad8.
That build precedes the new loading from the archive, hedged requests and versions from a peer. Its two low peaks in the review do not repeat.

**Test.** `test_old_reads_of_unindexed_log_stay_within_memory_limit` reads 32 pages behind 39 MB of 26-byte records, under a limit of 55 MB.
In 15 runs of four builds, b4d03ad8 and the latest among them, the peak was 91-133 MB, against about 37 MB before the reads. One page alone stayed within a limit of 84 MB.

**Not fixed.** `MAX_SORTS_IN_FLIGHT` counts sorts, not bytes, and a reader keeps its sorted part after the permit ends. An untried remedy is a budget in bytes
that a part holds until it is dropped. A segment of small records sorts to more than a small server's whole cache, so such a server must also filter by key while it reads.
