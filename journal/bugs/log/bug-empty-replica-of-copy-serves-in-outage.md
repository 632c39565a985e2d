# An empty replica of a copy served during an outage of the archive

- **Found by:** a model reading the detection of copies.
- **Symptom:** the relocated replicas of a copy served nothing. One that restarted empty copied their log, and then reported only `archive_failing`, so it would have served as their leader.
- **Cause:** an empty directory records no earlier addresses, so it did not count as relocated, and a used log outlasts an outage of the archive.
- **Fix:** such a replica serves only once the archive accepts it, a peer confirms it, or a peer's status shows that it serves itself. The last also covers peers of earlier releases.
- **Test:** `empty_replica_of_a_copy_serves_nothing_while_the_archive_is_unreachable`.
- **Cost:** a status call every 200 ms until then.
- **No bug:** two empty replicas of five cannot confirm each other's shard map. Each gives out only a committed map that its `cluster.toml` matches or that another peer gives out, so
  neither can be the first (`two_empty_replicas_of_a_copy_do_not_confirm_each_others_shard_map`).
