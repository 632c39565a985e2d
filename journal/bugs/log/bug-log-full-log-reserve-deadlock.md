# Control entries use up a full log's reserve

- **Found by:** a model testing the log service.
- **Symptom:** No leader could write its first entry, so nothing was archived or trimmed.
- **Cause:** Control entries had no bound, and freeing space waited for a commit.
- **Fix:** After half of the reserve, the leader writes at most ten small entries a second. It keeps the last 1 MiB for
  elections. A full replica archives without a proof, and a leader trims before its first commit. Still open: under
  `no_archive`, replicas without any spare file that all reboot need a larger disk or `max_log_size`.
- **Test:** `control_entries_of_a_full_log_start_no_segment`, and the two `…without_room_for_an_entry…` tests.
- **Cost:** A log that stays full delays `get_saved_position`, leases and sessions by up to 100 ms, and in the end refuses
  them.
