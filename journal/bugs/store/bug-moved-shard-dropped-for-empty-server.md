# A moved shard was dropped although its new server had lost it

- **Found by:** a model listing [every deletion](../../reviews/deletions.md), from the code.
- **Symptom:** the target of a move was restarted on an empty directory within 3 s of taking over. The old copy, which was the last, was dropped.
- **Cause:** the drop needed only a server that answered at its address.
- **Fix:** it needs a report, from after those 3 s, in which a serving copy has all its shards of the current map.
- **Test:** `moved_shard_is_kept_while_its_new_server_answers_without_it`.
- **Cost:** the drop waits for one more report.
