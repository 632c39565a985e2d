# A transaction that dropped many files failed with false conflicts

- **Found by:** a model testing the clients on real processes.
- **Symptom:** Dropping 1,000 unused files beside 12,000 unrelated records ended in `ConflictError`.
- **Cause:** Both checks compared every pair, and gave up above 2^22 comparisons.
- **Fix:** Truncations become disjoint, sorted ranges, which a binary search tests. The limit is deleted.
- **Test:** `many_truncations_cause_no_false_conflict`, `set_removes_the_pages_of_its_truncations`.
- **Cost:** None.
