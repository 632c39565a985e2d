# Forced recovery keeps the epoch

- **Found by:** a model checking a record of clients' requests.
- **Symptom:** Without the survivor's `vote` file, old sessions and subscriptions continued over reused positions.
- **Cause:** The recovery counted its term from the lost vote's term 0.
- **Fix:** A replica starts at no lower term than its log and its snapshot have. The command also moves every replica to the
  recovery's term with `join_recovery`, so none stays in the old epoch.
- **Test:** `survivor_without_its_vote_file_begins_a_new_epoch`.
- **Cost:** One more method.
