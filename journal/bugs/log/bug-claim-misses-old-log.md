# `archive claim` missed log of the old replicas

A model reading the command found both, and the tests reproduced them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A claim succeeded, although an old replica behind a port that refuses connections had acknowledged more. | A refused connection counted as a stopped process. | A replica that finds a claim against it in the archive writes its log's end to `replaced-logs/`. The command reads that before it lets the new replicas serve. | `claim_fails_if_an_old_replica_that_refuses_connections_holds_more_log` |
| A fenced leader saved an append that had waited, so its page servers could be ahead of the claiming log. | The fence refused only new requests and acknowledgements. | A fenced leader seals its open entry at once, and admits nothing. | `waiting_append_is_not_saved_while_the_archive_has_another_owner` |

- **Cost:** a replica whose archive has another owner reads that owner once more each second.
- **Remaining:** the command waits 12 s for such a report, so it misses a replica that is stopped, or whose archive is slow. The operator must now accept
  the loss of such log (bug-claim-drops-log-of-stopped-replicas.md).
