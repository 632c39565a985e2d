# The memory of one-page files

**Problem.** `measure_isolation small-files` took 77 s, against under 15 s on 2a70dea.

**A wrong guess.** The pushback was not needless. With a limit of 910 MiB the store has 772 MB. A file took 509 bytes of index, 96 for
its size and about 140 while it has history, so a million of them and the I/O buffers filled it, and the writer had to wait for the 60 s
of `history`. 2a70dea was fast because it reached 1,099 MiB, past its limit. Of the 509 bytes, 372 were entries of absent pages.

| Option | Result |
|---|---|
| A limit of 1,300 MiB | Under 15 s, with a peak of 1,053 MiB. It confirms the cause. |
| Throttle later | Not built: usage reaches 100%. |
| Pack the keys of file sizes | Not built: it saves about 20 bytes. |
| A stripe gets its 32 entries only with its second page | Chosen. The index has 145 bytes for each file. Under 15 s, the example's shortest run, with a peak of 716 MiB, 52% memory usage and a read p99 of 1.4, 1.5 and 3.4 ms in three runs, the last with 8% steal. |

**Cost.** Each access to an entry first loads a 4-byte handle of its stripe. `measure_store` ran side by side four times, with the
CPUs swapped each time. In ms of CPU a second:

| | Before | After |
|---|---|---|
| Total | 650, 605, 639, 600 | 680, 610, 631, 602 |
| Without file I/O | 268, 245, 260, 242 | 306, 257, 266, 250 |

That is about 1% of a core at the full rate, and 4% in the worst pair. The handles of that store take 29 KB. Those of 46 million
pages take 5.8 MB and miss the CPU cache more often, which was not measured. No stored format changes.

**Remaining.** A file of two pages still takes 600 bytes.
