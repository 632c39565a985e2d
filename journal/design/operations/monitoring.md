# Monitoring and live controls

**Metrics come from status messages.** The alternative was a registry of atomic counters in each
server. Deriving everything from the status request keeps shared counters off the read path, makes
`top`, `status` and `/metrics` agree, and turns every scrape into a check of the node's real port.
The cost is that a node that cannot answer exports nothing; `up == 0` covers that.

**Overrides are replicated.** Keeping them in the leader's memory would lose them at an election,
which is likeliest on the night when they are in use. Replicas never compare clocks, so the leader
replicates each override's remaining time every 10 s.

**A lower lag bound follows the lag down.** Applied at once, the end of a raised bound would stop
writers until the whole difference was replayed.

**What only real tools found.**
- Prometheus 2.34 returned NaN for every read quantile. The histogram had no `+Inf` bucket: the
  encoder expects `f64::INFINITY`, and the code passed `f64::MAX`.
- With subcommands for its actions, `override drain-backlog --cluster FILE` was a usage error.
- `top` listed pages as hot that had merely reached the chain limit once.

## The rules for client names and caps

```sh
surgepage clients list                             # rates, latency and caps, the heaviest first
surgepage clients limit loader --write-rate 20MB/s --read-rate 5000
surgepage clients limit loader                     # removes both caps
```

A client's name is `SURGEPAGE_CLIENT_NAME`, or `PROGRAM@HOST:PID`. A credential with a name of its own replaces `PROGRAM`.
A cap on `loader` or `loader@HOST` is shared by all such processes, unless one has a more specific cap. Caps are replicated;
set them once every log replica is upgraded. The leader enforces write caps. The client library enforces read caps, from its
next report, within about 2 s. Clients state their own names, so a cap is no defence against a hostile one. A 0.1.0 client
appears as `writer:ID`, and its reads are neither listed nor capped.

A session above 1 MB/s, and above 8 times the lower quartile of the sessions' rates, is a **bulk writer**. It gets only the
capacity that causes the others no pushback and no slow commit. They still wait for one of its batches, so keep those under 1 MiB.

## Overrides and warnings

A leader change extends an override by at most 10 s plus the outage. A warning stays listed until 3 s after its end, and `slow_reads`
counts only calls for one page.
