# A bucket's replica could not restore its newest position

Found by a model testing the archive's tools on real processes.

**Symptom.** The replica had a manifest without its packs. `restore` failed, although the log and an older snapshot were complete.

**Cause.** Only the original bucket has a manifest after its packs, and selection read only manifests.

**Fix.** A reconstruction and `archive range` list the packs of the snapshots that they select, and take an older chain if one is missing. A single read does so after its block has failed. Retention verifies a pin's snapshot before it deletes the older ones, and keeps them if it is damaged.

**Test.** `missing_objects::replica_that_has_manifests_before_their_packs_restores_its_newest_position`, `damaged_snapshot_of_a_pin_supersedes_nothing`.

**Cost.** One listing for each selected snapshot. It is not on the path to a restore's first page.
