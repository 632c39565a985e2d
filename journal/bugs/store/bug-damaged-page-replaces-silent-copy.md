# A damage marker could replace a silent server's intact page

- **Found by:** a model listing [every deletion](../../reviews/deletions.md), from the code.
- **Symptom:** under `no_archive`, with one copy of a page damaged and the other server down, re-replication copied the damage. The
  returning server would then drop the intact page.
- **Cause:** silence for `rereplication_timeout` counted as proof that no intact copy exists.
- **Fix:** damage is copied only if every other copy has reported damage or a missing shard, or is being drained.
- **Test:** `damaged_page_does_not_replace_the_copy_of_a_silent_server`.
- **Cost:** the moves to that worker wait, with `rebuild_failing`, until the server returns or the operator drains it.
