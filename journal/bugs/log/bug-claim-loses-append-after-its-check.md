# `archive claim` lost an append that the old cluster acknowledged during the claim

- **Found by:** a model testing the operator's tools.
- **Symptom:** the claim succeeded, and the append was in neither the new log nor the archive.
- **Cause:** the logs' ends were compared only before the fence, and a fenced replica's end was never compared.
- **Fix:** every running old replica's log end is compared before and after its fence, and the archive's end again afterwards. If one is later,
  the new replicas get no claim id, and the error says how to give the archive back.
- **Test:** `append_that_the_old_replicas_acknowledge_during_a_claim_is_kept`.
- **Cost:** after that race, neither cluster serves until the operator claims the archive for the old one.
