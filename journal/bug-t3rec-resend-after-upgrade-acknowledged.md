# After an upgrade, another batch with a saved sequence number was acknowledged

- **Found by:** a model checking records of requests.
- **Symptom:** a wire client reused a number with another batch of the same length, and got the original positions.
- **Cause:** the snapshots of earlier releases have no checksums of batches, and only the length was then compared.
- **Fix:** a start computes the missing checksums from the 64 MiB of log before the snapshot.
- **Failed attempt:** a resend that still had no checksum got `sequence_too_old`. Clients of earlier releases cannot parse that code, so a model
  testing the upgrade saw a correct writer resend forever. Such a resend gets the original positions again if its length matches.
- **Open:** `resent_batch_is_compared_although_an_earlier_release_has_trimmed_it`, which is expected to fail.
- **Test:** `resent_batch_is_compared_although_the_snapshot_has_no_checksums`.
- **Cost:** one read of up to 64 MiB at the upgrade.
