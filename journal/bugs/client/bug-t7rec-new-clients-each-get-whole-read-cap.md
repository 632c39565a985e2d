# Clients that started together each got most of a read cap

- **Found by:** a model testing the clients.
- **Symptom:** Bursts of 30 new clients, each with a first read of one page, read four times their cap.
- **Cause:** Every sender got the limit to which the largest demand could grow, as if only one of them would raise its rate.
- **Fix:** A sender gets its own demand and an equal part of the unused rate, but at least an equal share. It keeps that until the next division.
- **Regression:** A model testing that fix saw a read of 100 pages fail at a quarter of the cap. With an equal share, 18 light readers waited briefly for
  each page, and so claimed the whole cap. A sender that completes reads at under half of its allowed rate no longer counts as limited.
- **Test:** `clients_with_small_first_reads_do_not_each_get_most_of_a_read_cap`, `briefly_delayed_readers_leave_their_unused_shares_to_a_waiting_reader`.
- **Cost:** Beside other senders, a client that raises its rate gets their unused part up to 2 s later. For up to 1 s, the first clients of a
  burst keep the larger shares that they got before the others arrived.
