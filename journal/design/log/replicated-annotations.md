# New replicated state, and the lag bound across elections

**Problem.** A new leader assumed that an unreported worker was half of `max_apply_lag` behind. With every copy of a shard
down, each election admitted another half bound: an outside test reached 24.7 MB with a bound of 10.

| Option | Result |
|---|---|
| Admit nothing until every shard has a report | Not built. Reports are spaced 0.5 ms apart, so 4,000 workers would add up to 2 s to each election, and one unavailable shard would stop writers far below the bound. |
| Replicate the lowest applied position | Chosen. One control command for each 1/32 of the bound, at most ten a second. A new leader starts with up to that much less headroom, and never more. |

The simulator's P4 check lost its allowance for new leaders, and its seeds pass.

**Encoding.** Version 1 fails on an unknown postcard variant, and in a replication message entries follow the snapshot, so
neither a new command nor a new field survives a rolling upgrade. It does ignore bytes after a command, and unknown members
of the shard map's JSON. Annotations use those two gaps. Negotiating a format version was the alternative; it would leave
the bound unfixed until the last replica is upgraded. The cost is that an annotation can be missing or old after a
version-1 replica has carried the state. For the applied position, that only delays writers until the first reports.
