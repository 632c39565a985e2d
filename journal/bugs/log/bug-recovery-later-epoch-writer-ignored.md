# Older disks ignored a writer of a later epoch

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** copies from before a forced recovery reused the positions of an open writer, while the page servers were down.
- **Cause:** `confirm_append` did not say from which epochs its own descends, so any other epoch was ignored.
- **Fix:** `open_writer` returns the ended epochs, and `confirm_append` repeats them. A log in one of them records the loss.
- **Test:** `older_disks_give_no_position_once_a_writer_of_a_later_epoch_has_reported`.
- **Cost:** one optional member in each message. A client of 0.3.0 does not send it.
