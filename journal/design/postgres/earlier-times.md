# PostgreSQL at a time, or before a transaction

The archive dates whole segments, by the log replicas' clocks, so `--at` could be 5 s early. `recovery_target_time` stops before the first commit or abort whose own time is later.

| Question | Choice | Rejected |
|---|---|---|
| Where the times are | In the WAL. A segment's time is only the estimate from which a search steps back, at doubling distances, to a commit at least 1 s earlier. A transaction reads the clock before it writes its record, so times are not in order. | An index of commit times: a new object, which older archives would lack. |
| No later transaction | The end of the saved log. If the log service does not answer, a refusal that names the archive's end. | That end with a warning: a restore would silently lack unarchived commits. |
| Finding an id | Bisect by the ids of the records in 1 MiB, and scan forward. A long transaction can mislead that, so a miss scans backward, to a checkpoint whose `nextXid` is not past the id. | Only the backward scan: an id from three days ago costs 10 TB, and a mistyped one the whole retention. |
| A node before `history` | No lease, and pages from the archive. | A branch for each query. |

Scans download in parallel, as much at once as they have read before, up to 128 MiB, so a probe stays small.

A second model compared 15 targets with stock recovery, and all were equal. `postgres start --at` answered its first query after 2.6 to 2.7 s, with 20 ms added to each S3 request.

Limits: `postgres commits` reads all WAL of its interval, and names relations by file number. An id from before the retention scans all of it.
