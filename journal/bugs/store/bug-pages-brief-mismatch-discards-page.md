# Wrong bytes for 2 s discarded an intact page

- **Found by:** a model testing real processes.
- **Symptom:** a disk returned wrong bytes for 2 s every 8.5 s, for another page each time. The fifth page stayed `corrupt`.
- **Cause:** all pages shared one timer of 30 s, after which any first mismatch became a damage marker, which frees the image and the records.
- **Fix:** replay stores no marker after a mismatch, however long it lasts. It [suspends the page](../../design/store/suspended-pages.md).
- **Test:** `wrong_bytes_for_a_minute_during_replay_destroy_no_page`, `damaged_pages_hold_up_neither_ingest_nor_the_applied_position_and_keep_their_records`, and the simulator's bad sectors and wrong bytes.
- **Cost:** a lost page keeps its new records on disk until it is repaired, initialized or truncated.
