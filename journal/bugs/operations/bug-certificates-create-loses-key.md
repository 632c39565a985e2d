# An interrupted `certificates create` left an authority without a key

- **Found by:** a model reading the operator's tools.
- **Symptom:** after a run that ended between `authority.pem` and `authority.key`, every later run failed.
- **Cause:** the key existed only in memory when its certificate was written.
- **Fix:** the key is first written to `authority.new`, from which a later run completes `authority.key`.
- **Test:** `create_completes_a_run_that_ended_before_the_authority_key`.
- **Cost:** none.
