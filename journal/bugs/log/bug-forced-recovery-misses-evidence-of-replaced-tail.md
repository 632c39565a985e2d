# A forced recovery missed a page server's evidence that the tail was replaced

- **Found by:** a model that read the remaining case of [the uncommitted tail](bug-raft-force-recover-loses-before-position.md).
- **Symptom:** a batch that a later leader had replaced, or refused as a conflict, became saved, although a page server had followed that leader.
- **Cause:** there were two. A worker without a record of the later term subscribed to the survivor, and stored that replica's older lineage in place of its own. That takes only a restart from an earlier checkpoint. And the command skipped a page server that was starting or paused when it read the lineages, but accepted it in its next check.
- **Fix:** a worker keeps its lineage if a replica states an earlier term of the same history. The command reads the lineages again after that check.
- **Test:** `evidence_of_a_replaced_tail_outlasts_a_subscription_to_the_survivor`. The second cause has no test: the server must appear between two requests of the command.
- **Cost:** one more request to each page server, if the survivor has a tail.
- **Remaining:** [a tail without evidence](../../design/log/forced-recovery.md#a-tail-without-evidence).
