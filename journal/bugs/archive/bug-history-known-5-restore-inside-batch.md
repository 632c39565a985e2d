# `restore` and `export` split an atomic batch

- **Found by:** a model reading the journal.
- **Symptom:** the restored cluster had a batch's debit without its credit.
- **Cause:** any archived position was accepted.
- **Fix:** both commands refuse a position inside a batch, and name its ends. PostgreSQL's batches are not units of atomicity, so it keeps
  its own check.
- **Test:** `restore_and_export_refuse_a_position_inside_a_batch`.
- **Cost:** at most one segment download. A script that passed such a position now fails.
