# A subscription never opened while round trips took a second

- **Found by:** a model testing the clients.
- **Symptom:** behind a router's full queue, every read of a subscription failed with "no reply within the timeout of 2s". Page reads succeeded.
- **Cause:** the connection, the preamble, `subscribe` and the epoch's check shared one timeout of 2 s. They need up to five round trips,
  and each expiry discarded the attempt.
- **Fix:** after 2 s the subscription still tries the next replica, but the earlier attempt continues for up to 10 s. The first that succeeds is used.
- **Rejected:** a timeout that doubles. It delays the failover past two silent replicas, and its last attempt outlasts the call's timeout.
- **Test:** `opening_may_take_longer_than_the_silence_timeout`.
- **Cost:** while it opens, a subscription may have one connection to each replica.
- **Other fixed timeouts, from reading:** reads and calls to the leader share connections whose handshake outlasts a call's timeout.
  Three limits still span several round trips: 5 s for any handshake, 2 s for a node's answer to `status`, and 1 s for a page server's
  connection to a replica.
