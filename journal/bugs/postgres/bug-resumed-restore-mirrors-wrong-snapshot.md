# A resumed restore gave the log replicas a snapshot without its chunks

**Found by** a model testing PostgreSQL's restore.

**Symptom.** A restore was killed after it had published its snapshot, and its repetition chose an older one. The new cluster lost its archive before
its first primary. After `archive create`, `postgres start` failed on a missing chunk.

**Cause.** The mirror got the chunks of the second attempt's snapshot, but the manifest that sorted last, which was the first attempt's.

**Fix.** An import or a restore mirrors the manifest that it has just written.

**Test.** `snapshot::mirror::tests::repeated_restore_mirrors_its_own_snapshot`.

**Cost.** None.
