# After an upgrade, another batch with a saved sequence number was acknowledged

- **Found by:** a model checking records of requests.
- **Symptom:** a wire client reused a number with another batch of the same length, and got the original positions.
- **Cause:** the snapshots of earlier releases have no checksums of batches, and only the length was then compared.
- **Fix:** a start computes the missing checksums from the 64 MiB of log before the snapshot. A resend that still has none gets `sequence_too_old`.
  `invalid` would be false if the batch is the saved one.
- **Test:** `resent_batch_is_compared_although_the_snapshot_has_no_checksums`.
- **Cost:** one read of up to 64 MiB at the upgrade. A writer whose reply was lost that much log before the upgrade gets an unknown outcome.
