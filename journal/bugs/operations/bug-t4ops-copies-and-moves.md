# Three more ways in which a copy or a move met another cluster's addresses

A model testing the fix of ../store/bug-t3ops-copy-reads-originals-pages.md found them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A copy whose replica reused a retired address appended to the original. | The stored move still named that address as the configured one, so it was kept. | A relocated replica supersedes every stored move. Each node stores a changed configured address at its start. | `replicas_move_at_once_to_a_retired_address` |
| After an abandoned move, the old replicas adopted its addresses, and found no leader. | The earlier fix published them with a newer version, and page servers passed them on. | A relocated replica publishes all addresses or none, and a replica ignores a search result that gives it another address. | `old_replica_does_not_adopt_the_addresses_of_an_abandoned_move` |
| A copy of an earlier release's directories read the original's pages. | They list no addresses of replicas. | Such a directory counts as relocated if every page server of its shard map that `cluster.toml` lists has another address there. | `copy_reads_its_own_pages` |

- **Cost:** at the upgrade, a replica's `cluster.toml` must not be outdated for all page servers, or the shard map takes those addresses until `servers add`.
- **Remaining:** after an abandoned move that followed a replacement, stop all page servers before starting one with the old file. It can otherwise learn the
  abandoned addresses from another. This is from reading.
