# A transaction with over 131,072 records never got a reservation

- **Found by:** a model testing the clients on real processes.
- **Symptom:** It did not commit in 20 s beside small transactions.
- **Cause:** The limit counted records instead of pages, and applied to the oldest transaction too.
- **Fix:** Pages count once. Younger reservations make room, and the oldest may exceed the limit.
- **Test:** `oldest_transaction_gets_a_reservation_of_any_size`.
- **Cost:** One reservation can hold the pages of a whole batch, below a million.
