# A model's test of versions that a copy takes from its peer

The tester wrote none of [that change](../design/control/recovery-in-overload.md). It read the code, and ran `bench` for six seeds of 70 s on real processes, on an overloaded machine.

The load had 40 us of redo for each record, hot pages, a lease, and reads up to 9 s back. One copy was killed, paused, partitioned or rolled back for 4 to 8 s.
Between 0.4 and 2.5 s after its return, it, its peer or the log leader was killed or paused for 1 s.

In each run, one worker copied at least 3,400 versions. All 551,000 pages and 2.2 million records were right. 17,000 to 33,000 reads failed in each run. The schedule
removes the only serving copy, which can explain that; it was not traced. `bench` makes no truncations, so only the store's random histories cover those.
