# A pinned client subscribed to a new epoch

- **Found by:** a model testing the clients.
- **Symptom:** `subscribe` returned the new log's batch, and `acquire_lease` succeeded.
- **Cause:** only reads, `get_saved_position` and `open_writer` checked the pin.
- **Fix:** a subscription compares each new lineage with the pinned or confirmed epoch. Every call to the leader checks the pin, and a
  pinned client confirms its epoch after it has acquired a lease.
- **Test:** `pinned_client_gets_no_subscription_or_lease_of_a_new_epoch`.
- **Cost:** one more call for a pinned client's new lease.
