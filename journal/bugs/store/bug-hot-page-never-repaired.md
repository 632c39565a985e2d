# A page that was damaged on every copy was not repaired while it was written

- **Found by:** a model testing the page servers' fixes.
- **Symptom:** at 4 MB/s of records for that page, every reconstruction was refused as too old, until the writes stopped.
- **Cause:** replay replaced the page's newer records with a damage marker between the reconstruction's last read of the log and its installation.
- **Fix:** from the last of its three rounds of reading the log, the page's replay is suspended where it would write a marker, as after a read error.
- **Test:** `replay_keeps_the_records_that_arrive_during_a_repair`, which covers the store's part.
- **Cost:** the worker's applied position waits for that round, and for up to 500 ms more.
