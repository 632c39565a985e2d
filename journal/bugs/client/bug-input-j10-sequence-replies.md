# False replies to a resent sequence number

- **Found by:** a model testing invalid input.
- **Symptom:** Another batch with a used number was acknowledged but not saved, and an old saved one got `invalid`.
- **Cause:** A session kept only the positions of its last 64 batches.
- **Fix:** It also keeps their CRC-32C, and refuses another batch. An older number gets the new code `sequence_too_old`. For
  the snapshots of earlier releases, see bug-t3rec-resend-after-upgrade-acknowledged.md.
- **Test:** `resent_sequence_number_gets_a_true_reply`.
- **Cost:** One more checksum of each batch on a follower and two on the leader, and up to 750 bytes for each session in a
  snapshot.
