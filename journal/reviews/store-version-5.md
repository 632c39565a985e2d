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

## Open lead: memory after a wipe

In the runs with eager replay and compression, a page server exceeded its memory limit of 151 MB late in the run, after the wipe. The cause is unknown.
A build from before these commits exceeds it too. The limit was not exceeded in the one run with the default policy and no compression.

| Build | Peak memory, MB |
|---|---|
| b4d03ad8, release | 145, 137 |
| A later commit with store version 4, debug | 202 |
| With 184c60ff and 1118c48e, release | 166, 140 |
| With 7d5e1ef2 too, debug | 233, 187 |
