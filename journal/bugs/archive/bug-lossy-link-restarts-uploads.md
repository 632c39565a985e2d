# A writer restarted a large batch on a link that loses packets

- **Found by:** a model testing the clients.
- **Symptom:** beside 8 competing uploads on 24 Mbit/s, a batch of 12.3 MB took 81 to 168 s, and plain TCP 36 to 40 s. At 10% loss each way, a batch of 19.7 MB
  was not saved in 170 s, although 58 to 67 MB crossed the link. No record was lost or wrong.
- **Cause:** TCP's retransmission timeouts look like a partition. The kernel ended the connection after 3 s without an acknowledgement, and the session did so
  after a stall of 200 ms at a route change or at its silence timeout. Each new connection sends the batch from its start.
- **Fix:** a stall may last as long as the upload has advanced, up to 60 s, and the kernel's timeout grows with it. A short upload detects a partition as soon as before,
  and a new leader ends any upload at once.
- **Rejected:** doubling the timeouts after each interrupted upload wastes the first attempts. Resumable uploads need state for partial batches in the leader.
- **Measured:** 19.7 MB between two network namespaces, through TUN devices that drop 10% each way, at 24 Mbit/s. Before, it took 141 s once and was not saved in 170 s twice.
  Now it takes 62 to 72 s in three runs, with 21 MB on the link.
- **Test:** `stall_may_last_as_long_as_the_upload_has_advanced`. The reproduction is random, and not in CI.
