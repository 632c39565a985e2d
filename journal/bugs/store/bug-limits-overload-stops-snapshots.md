# An overload starved snapshots, so the archive outgrew its bound

- **Found by:** a model testing real processes.
- **Symptom:** after 90 s of pushback, the archive had 784 MB against a bound of 527 MB.
- **Cause:** a snapshot waited for replay before every 32 pages, without a deadline.
- **Fix:** it stops waiting once it has been due for a quarter of its interval, or at once for a new archive. The same load then gave 163 MB against 387 MB. Two intervals would have exceeded the bound for a short `retention`.
- **Test:** `overdue_snapshot_does_not_wait_for_the_lag_to_fall`.
- **Cost:** an overdue snapshot takes up to a tenth of an overloaded core.
