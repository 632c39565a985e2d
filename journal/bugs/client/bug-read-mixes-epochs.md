# One `get_pages` returned pages of two logs

- **Found by:** a model testing the clients, by reading. Mock servers then showed it.
- **Symptom:** After a new epoch began during an unpinned call, its result had one page of each epoch.
- **Cause:** Each request named the client's current epoch, and a retry kept the pages that had arrived. A read without a position (Python, `get-page`)
  could also use the old log's end in the new log, where it may be inside a batch.
- **Fix:** A read whose requests have named two epochs starts again. `read_at_saved_position` starts again with the new log's end.
- **Test:** `pages_of_one_call_come_from_one_epoch`, `saved_position_is_not_read_in_the_next_epoch`.
- **Cost:** Such a read is repeated once.
