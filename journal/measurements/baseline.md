# The baseline

The tag `baseline` is commit e887f4367c59, the first on which the reference run of `month-end.toml` was seen to
hold. Later versions are measured against it.

One run on a separate 32-core AMD EPYC VM with one virtio disk. The guest's memory was written once beforehand,
because its first touch costs a host fault (see `../design/store/page-faults.md`).

| | normal | burst | after |
|---|---|---|---|
| Log saved, MB/s (all that was offered) | 0.79 | 7.00 | 0.80 |
| Read p99, ms | 0.63 | 1.04 | 0.77 |
| Worst one-second p99, ms | 0.82 | 1.33 | 0.86 |
| Commit p99, ms | 3.49 | 3.13 | 3.52 |
| Peak apply lag, MB of 210 | 10 | 111 | 106 |
| Page server cores, of 2 | 0.58 | 0.86 | 0.62 |

There was no pushback, and peak memory was 637 of 734 MB. 2,316,731 pages were checked against 7,409,747 records.

Earlier commits gave right answers but did not hold. On 22af2c2, 24 of 156 seconds were above 4 ms, with huge
pages being first touched on the worker's thread. On ddb9a32 and a448af9 only the first 12 seconds failed, while
the archive caught up with the preload and the log deleted its segments.
