# A model's test of hedged S3 requests, `log recover`, inherited subscriptions and the container files

It wrote none of them. It ran the programs as processes, and found no loss and no wrong answer.

| Subject | Trial | Result |
|---|---|---|
| Hedged requests and the upload window | SeaweedFS with Object Lock enabled, though without a default retention. A proxy stalled 4% of requests for up to 6 s, and dropped 1% of replies. 963 MB of log, ten kills of a replica in turn, and a wrong key in `credentials_file` for 8 s. One run. | All was archived 7 s after the last append, and an export equalled a byte-exact model of the checked file. Nothing expired meanwhile. |
| `log recover`, a true statement | Four writers, a power loss, 3 and 5 replicas, with the leader or a follower lost. Four runs. | Every acknowledged record stayed, and writes continued after the lost replicas returned. |
| The same, a false statement | The survivors and the page servers were rolled back. Three runs. | The return stopped writes with `saved_records_lost`, and `log dump --offline-replica` had every record from before the power loss. |
| A branch's subscriptions | `DROP SUBSCRIPTION` at once; two kills of the first primary as it opened; the promotion of a read node that had started before it. | The parent's slot stayed active. The branch's own subscription outlasted the promotion. |
| The runbooks for a bad statement, a rehearsal and a lost site | As written, with directory archives. | All worked. |

Not tried: a paused replica as the lost one, `max_worker_processes = 3`, and promotions with logical slots or higher settings.

## From reading

- `set-up-cluster` ran `initdb` in the operator's locale, which the image may lack. It now uses `C.UTF-8`.
- The manual's `kubectl exec` hid the exit status of `log create`. It also omitted that SQL clients get no TLS, and that a `subPath` mount never changes.
- An untried lead: if a branch begins during a subscription's initial table copy, its `DROP SUBSCRIPTION` may still drop the parent's table synchronization slot. That slot's name has the system identifier, which both share.
