# A writer behind a slow uplink with a deep queue resent its batch for ever

- **Found by:** a model testing clients under faults.
- **Symptom:** Behind 16 Mbit/s and a queue of 1.5 MB, a batch of 16 MB had no acknowledgement after 90 s. Three such writers also caused elections.
- **Cause:** The writer's probes of the leader waited in the queue that its own upload filled. After 0.6 s it reported the leader, changed its route and sent the
  batch from its first byte. Every route had the same queue.
- **Fix:** Reports and route changes start only once a later request on another channel has overtaken the probe. A probe can still be lost, so a
  connection whose upload advances, by the kernel's `TCP_INFO`, outlasts a route change until it stalls or gets a reply. It outlasts the silence timeout too.
  Its client reports nothing meanwhile: without that, lost probes of three writers still caused two handovers in 50 s.
- **Test:** `batch_is_saved_although_every_request_waits_in_a_queue`, `upload_that_advances_outlasts_route_changes`,
  `leader_that_receives_an_upload_is_not_reported`.
- **Cost:** A failover takes one more round trip to a follower. A partition that begins after such an upload has ended, and before its reply, takes up to 3 s to detect.
