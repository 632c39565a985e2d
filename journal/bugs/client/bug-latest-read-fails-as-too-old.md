# A read without a position failed as `too_old`

- **Found by:** a model testing the clients.
- **Symptom:** both copies of a shard were down for longer than `history`, but for less than the client's timeout. The read then failed with a final error for a position that its caller had not named.
- **Cause:** `read_at_saved_position` chose the position once.
- **Fix:** after `too_old`, it takes the saved position again, unless the client's timeout has passed or the same position has failed twice.
- **Test:** `read_at_the_saved_position_starts_again_if_that_position_has_become_too_old`.
- **Cost:** such a call can take twice the client's timeout.
