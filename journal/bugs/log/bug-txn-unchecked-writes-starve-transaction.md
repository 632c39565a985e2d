# Reservations ignored unchecked writes and truncations

- **Found by:** a model testing the clients on real processes.
- **Symptom:** A transaction that read a page with unchecked inserts, or truncated a growing file, did not commit in over 800 attempts.
- **Cause:** Reservations covered less than what causes a conflict: only checked records were tested, and no truncated range was reserved.
- **Fix:** Every record and truncation of a conditional batch is tested, against reserved pages and ranges. A batch that a reservation has refused
  gets none itself, or it would retry at once in a loop.
- **Test:** `reservation_blocks_each_change_that_would_refuse_its_holder`.
- **Cost:** An unchecked write can be refused while an older transaction holds its page.
