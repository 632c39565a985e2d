# Both copies dropped leased history while the archive was unreachable

- **Found by:** a model testing real processes.
- **Symptom:** a leased position, 5 s old, failed on both copies.
- **Cause:** a configured `[archive]` sufficed to drop history for a waiting writer. The simulator excused any drop under memory pressure.
- **Fix:** before each such step, the worker opens the archive and asks what it can restore. It drops only that. Otherwise the writer waits.
- **Test:** `history_that_fills_memory_is_kept_while_the_archive_is_unreachable`. The simulator requires a lasting shortage, and either waiting log, or a waiting writer and a reachable archive.
- **Cost:** a writer also waits for the next upload, and for the first snapshots of a new archive. History that blocks saved log is still dropped in any case.
