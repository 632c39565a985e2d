# A read without a position took up to twice the client's timeout

- **Found by:** a model testing the clients on real processes.
- **Symptom:** After a 7 s outage of the log, with paused copies, `get_page` failed after 17 s.
- **Cause:** The request for the position, the read, the wait for routes and a repetition after a refused handshake each began a full timeout. So did
  both steps of `accept_epoch`.
- **Fix:** Each step gets the remaining time. A timeout around the whole call was rejected, because it would replace the last error with a bare
  timeout.
- **Test:** `wait_for_the_saved_position_counts_against_the_timeout_of_a_read`.
- **Cost:** One task-local lookup in each read.
