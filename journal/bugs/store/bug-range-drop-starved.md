# Steady truncations starved a drop of a range of files

- **Found by:** a model reading the store
- **Symptom:** While every step of maintenance found a new truncation, a drop of 1,000 files never finished. Reads were right, but its pages
  kept their space, and it held back the expiry of all later history.
- **Cause:** A range drop advanced only when no truncation was unfinished, including newer ones.
- **Fix:** It waits only for truncations up to its own position, and no sweep starts for a newer one before it has finished.
- **Test:** `range_drop_finishes_between_steady_truncations`.
- **Cost:** The pages of newer truncations are removed after those of the drop.
