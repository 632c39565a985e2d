# A move copied damage that the log could have repaired

- **Found by:** the simulator, at seeds 1863 and 3881.
- **Symptom:** under `no_archive`, a new copy took a damage marker from its only peer while the log was untrimmed. The log was then trimmed,
  and the page was lost.
- **Cause:** only an empty store could use the log, and a repair could not.
- **Fix:** under `no_archive`, a page that no peer provides is repaired from an untrimmed log without an import. While that is possible, a load
  waits for its peer's repair and copies no marker.
- **Test:** `move_copies_no_damage_that_the_log_can_repair` and `version_that_is_damaged_on_every_copy_is_repaired_from_the_archive_or_the_log`.
- **Cost:** each such repair reads the whole log. A move from a damaged server of an earlier release waits for its upgrade.
