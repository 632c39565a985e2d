# One damaged block of a source kept a restore's shard from loading

Found by a model testing the archive's tools on real processes.

**Symptom.** Its 32 pages failed even after they were overwritten, and the whole shard stayed in the archive's reader.

**Cause.** The load failed as a whole, and a read needed the base of a page before it applied the log.

**Fix.** A load marks the pages of a source's damaged block, and the usual repair replaces the markers once the object is back. A read ignores a damaged base that a later image or truncation replaces. The copy and an export still fail: writing markers there would release the source, and make damage that can be repaired permanent.

**Test.** `missing_objects::damaged_block_of_a_source_fails_only_its_pages_until_they_are_overwritten`.
