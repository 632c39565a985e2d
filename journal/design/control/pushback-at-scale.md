# Pushback with 4,000 workers

**Problem.** The leader took 2,000 reports a second, so each worker reported every 2 s. A limit on memory, disk space or hot
pages grants under 1 s of the worker's recent log rate. Writers stopped between reports, which lowered that rate further.

All figures are from `crates/controller/tests/large_cluster.rs`: simulated time, 700 MB/s offered after 4 s of 40, 2% of the
reports up to 150 ms late, and 0.2% lost. Four workers save 296 to 301 MB/s in each overload.

| Saved MB/s | Before | After |
|---|---|---|
| One worker at 55% of its memory | 1 | 700, no pushback |
| One worker with 150 ms of overdue replay | 0.03 | 700 |
| Apply lag overload on 2 / 400 / 4,000 workers | 297 / 297 / 296 | 296 / 298 / 296 |
| Memory overload | 309 / 286 / 300 | 299 / 300 / 298 |
| Hot page overload | 258 / 199 / 195 | 300 / 299 / 301 |
| Receive overload | 297 / 259 / 249 | 300 / 300 / 300 |

| Option | Result |
|---|---|
| Every worker reports every 20 ms | Not built: 200,000 reports a second under the replica's lock. |
| One report for each server, or a binary encoding | Not built. Neither reaches 20 ms, and version-1 workers would keep the fault. |
| At most 500 ms, and a second budget for the workers that limit writers | Chosen. At most 10,000 reports a second. It changes only the leader. |
| Ignore a usage limit until the reported usage is in the throttled range | Chosen above 40 workers. Applied to all clusters, `heavy_overload_starts_without_a_dip_in_the_write_rate` failed, so small ones apply it only to memory. Without that, four workers had 40 ms of pushback at the step when one was at 74% of its memory. |
| Widen a usage limit's window in proportion to the interval | Chosen for reported limits. For receive lag on all workers it saved only 259 MB/s: that loop is faster than the interval. |
| Advance the receive limit at the worker's measured rate between reports | Chosen. |

The gains of the first three choices were not measured separately.

**A wrong guess.** With the predicted receive limit the rate was right, but the lag peaked at 2.1 to 2.6 s, which fails reads. A
backlog counted only if the worker lacked log from before its previous report, so one shorter than the interval, or than the gap
of a lost report, ended the limit. Interpolating the saved position to 20 ms before the report keeps the peak at 0.5 s.

**Remaining.** A new shortage is seen up to 500 ms late, and a receive backlog after two reports. `max_apply_lag` must be
several seconds of log, as its limit is never predicted.
