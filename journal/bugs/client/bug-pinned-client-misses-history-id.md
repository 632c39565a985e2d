# A pinned client without a majority named no new history id

- **Found by:** a model that reviewed [the history key](../../design/client/history-key.md).
- **Symptom:** most log disks returned older. A pinned client that reached only one replica got new positions, and read lost records at them from a page server that reached none.
- **Cause:** only a majority changed the client's history id, although a pinned client needs none for anything else.
- **Fix:** a pinned client takes the id of any replica of its epoch that is current, and has committed an entry of its term. While a poll waits for silent replicas, it asks the others again every 300 ms, which is inside the second that a new history waits. The first attempt had failed on that wait of 2 s.
- **Test:** `pinned_client_names_the_history_of_a_single_current_replica`.
- **Cost:** none while a majority answers.
- **Remaining:** a client that reaches no replica during that second can get a position up to 300 ms before its next poll. Closing that needs the id in each reply to an append, which changes the wire format.
