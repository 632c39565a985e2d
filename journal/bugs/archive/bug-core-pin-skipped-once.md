# A pass that missed a pin deleted a slot's WAL

- **Found by:** a model testing the core.
- **Symptom:** one 404, false listing or failed `stat` removed the segment at a slot's `restart_lsn`.
- **Cause:** an unreadable pin counted as none, and the library's directory listing omits an entry whose `stat` fails.
- **Fix:** a directory listing fails on any entry that it cannot inspect. See also bug-backup-transient-404-deletes-snapshot.md. `ages`
  remembers each pin, so one that vanishes keeps its last position.
- **Test:** `listed_object_that_cannot_be_read_fails_the_pass`, `lost_pin_keeps_its_log_until_it_is_set_again`.
- **Cost:** deleting a pin by hand no longer releases its log.
