# A pin kept the URL of a failed creation, or served two branches

Found by a model testing branches and restores on real processes.

**Symptom.** `branch delete ID` found no archive at the first attempt's URL, deleted the pin, and so destroyed a branch of that branch. Two branches with one `cluster_id` shared a pin.

**Cause.** A pin was written before its archive, and was accepted by its name alone.

**Fix.** The archive is claimed first, and the pin records its id. A pin of another archive is neither used nor released. See [the design](../../design/archive/branch-states.md).

**Test.** `branch_faults::failed_creation_binds_neither_the_url_nor_the_position`, `archives_with_one_cluster_id_share_no_pin`.

**Cost.** A branch whose archive was removed by hand can be created again with the same `cluster_id` and position only after `branch delete ID --is-lost`.
