# An open, idle writer did not show that its append was lost

- **Found by:** a model testing the clients on real processes.
- **Symptom:** After the log replicas stopped leader first and returned on older disks, the log served on and reused the positions of an acknowledged
  append, although its writer was still open.
- **Cause:** A writer sent `confirm_append` once for each lost connection, and an idle one never reconnects. The interim leader consumed that one
  confirmation.
- **Fix:** A session also confirms whenever a majority of replicas states a new history id, and before it closes. A client with an open writer polls
  every 300 ms, so that this falls within the second that a leader without proven disks waits for evidence. A periodic confirmation was rejected: it
  would cost a request for each idle writer, where the poll costs one for each client.
- **Test:** `idle_writer_confirms_its_last_append_in_each_history_and_before_its_close`.
- **Cost:** One round trip in the `close` of a writer that has appended, and about three polls a second in place of one.
