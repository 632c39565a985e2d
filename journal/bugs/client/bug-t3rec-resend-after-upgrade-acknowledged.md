# After an upgrade, another batch with a saved sequence number was acknowledged

- **Found by:** a model checking records of requests.
- **Symptom:** a wire client reused a number with another batch of the same length, and got the original positions.
- **Cause:** the snapshots of earlier releases have no checksums of batches, and only the length was then compared.
- **Fix:** a start computes the missing checksums of every recent batch that the log still holds. A resend that still has none ends its
  session and gets `fenced`, which the clients of every release report as an unknown outcome.
- **Failed attempts:** such a resend first got `sequence_too_old`. Clients of earlier releases cannot parse that code, so a model testing the
  upgrade saw a correct writer resend forever. It then got the original positions if its length matched, which was a guess.
- **Test:** `resent_batch_is_compared_although_the_snapshot_has_no_checksums`,
  `resent_batch_is_not_acknowledged_if_an_earlier_release_has_trimmed_it` and `resend_that_cannot_be_compared_ends_its_session`.
- **Cost:** the first start after the upgrade reads the last 64 batches of each session, each with up to 1 MiB of later log. A writer that
  has lost a reply to a batch that was trimmed before the upgrade must open a new session.
