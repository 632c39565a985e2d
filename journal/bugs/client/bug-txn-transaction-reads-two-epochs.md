# A transaction's function read pages of two epochs

- **Found by:** a model testing the clients on real processes.
- **Symptom:** After another thread's `accept_epoch`, one attempt saw balances that never existed together.
- **Cause:** The attempt's reads named only a position.
- **Fix:** The attempt keeps its epoch, and compares it before and after each read.
- **Test:** `attempt_reads_no_page_of_a_later_epoch`.
- **Cost:** None.
