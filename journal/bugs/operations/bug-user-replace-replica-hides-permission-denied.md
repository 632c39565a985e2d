# Without `admin`, `log replace-replica` recommended a forced recovery

- **Found by:** a model that ran it with a writer's credential.
- **Symptom:** "no log replica answers", although a quorum did.
- **Cause:** every error of the first call counted as silence.
- **Fix:** a denied permission ends the command.
- **Test:** `replace_replica_names_the_missing_right_instead_of_a_forced_recovery`.
- **Cost:** none.
