# A recovering copy never dropped the history that filled its store

- **Found by:** a model testing real processes.
- **Symptom:** it indexed 106 kB/s, served nothing and reported no problem.
- **Cause:** outside the in-sync set, indexing waits at the store's share of memory. History was dropped only for a full process, and only if every tick saw nothing unapplied.
- **Fix:** `is_memory_full` is the one condition for indexing, for the drop and for `page_memory_full`. The drop needs the log replayed, not committed.
- **Test:** `recovering_copy_drops_the_history_that_fills_its_store`, and the simulator's check of each drop.
- **Cost:** such a copy has less history than its peer for up to `history`.
