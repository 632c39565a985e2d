# One shared address let the old replicas keep the archive

- **Found by:** a model testing backup and restore.
- **Symptom:** they archived an append after the claim, and the claiming cluster then refused every request.
- **Cause:** any one configured address among the owner's proved ownership.
- **Fix:** a majority of addresses must match. A claim also writes a random id that only the claiming replicas are given. A replica that
  lacks either is accepted if a peer of the owner confirms that its address leads to it.
- **Limit:** without a claim, a clone with the same addresses equals the original in every stored byte, so the first to upload wins.
- **Test:** `old_replicas_are_refused_whatever_addresses_they_share_with_the_claimant` and
  `copy_that_shares_a_minority_of_addresses_is_refused`.
- **Cost:** moving a majority of replicas at once needs a claim. The owner object has two more fields, which earlier releases ignore.
