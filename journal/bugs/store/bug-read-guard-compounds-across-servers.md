# Late reads on one server after another slowed writers to a seventh

- **Found by:** a [run on 64 page server machines](../../measurements/where-the-time-goes-on-many-machines.md) whose hosts withheld CPU time.
- **Symptom:** the cluster saved 96 MB/s, and then 67, 34, 25 and 13 as the offered rate rose. The last was under an offer of 40. One worker at a
  time limited writers by `replay capacity`, with its core and its disk each about a fifth busy. Its image rate grew by 2% a second.
- **Cause:** a worker with late reads limits its replay to 70-90% of its recent rate, to stay below a disk's quota. It did so whenever writers were
  slowed, also by another worker. Its recent rate was then not its capacity, but the limit made it the slowest worker. The next one started from
  that lower rate. Among many machines, some worker always has 0.4 s of late reads.
- **Fix:** the limit starts only while the worker's own limit on replay capacity is in force.
- **Result:** on 40 machines, three alternating pairs saved 117, 121 and 136 MB/s before, and 170, 152 and 165 after, of an offered 350.
- **Wrong guess:** that the disk's window had shrunk, because a withheld CPU looks like a queue at the device. The slow growth named the cause.
- **Test:** `disk_stalls_on_many_servers_do_not_compound`. Writers kept 66% of their rate before the fix, and keep 95%. With 12 servers and 80 s they
  kept 30%. The closed-loop model had only one worker, so no earlier test could show it.
