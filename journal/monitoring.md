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
