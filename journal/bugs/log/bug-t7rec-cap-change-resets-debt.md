# Any change of a cap forgave the debt of every write cap

- **Found by:** a model reading the code.
- **Symptom:** after each `clients limit`, also for another client, a capped writer could save one more batch of any size at once.
- **Cause:** `update_caps` built every token bucket anew.
- **Fix:** a cap that remains keeps its bucket, at the new rate.
- **Test:** `change_of_a_cap_keeps_the_debt_of_every_write_cap`.
- **Cost:** none. A new leader still starts without debts.
