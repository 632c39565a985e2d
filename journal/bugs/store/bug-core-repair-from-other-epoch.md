# A damaged entry was repaired with another epoch's

- **Found by:** a model testing the core.
- **Symptom:** rebuilt page servers returned a record of the previous log.
- **Cause:** `fetch_entry` names only an index, and the copy was checked only for its place in the log.
- **Fix:** the repairing replica first asks for the peer's epoch on the same connection. That also guards the reply that an entry is
  trimmed.
- **Test:** `damaged_entry_is_not_repaired_from_another_epoch`.
- **Cost:** one round trip for each repair. A peer of 0.1.0 states no epoch, so it supplies no repair until it is upgraded.
