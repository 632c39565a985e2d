# A writer restarts a large batch on a link that loses packets

- **State:** open. No record is lost or wrong.
- **Found by:** a model testing the clients.
- **Symptom:** beside 8 competing uploads on 24 Mbit/s, a batch of 12.3 MB took 81 to 168 s, and plain TCP 36 to 40 s. At 10% loss each way, a batch of 19.7 MB
  was not saved in 170 s, although 58 to 67 MB crossed the link. At 5% loss it took 23 s.
- **Cause:** not isolated. One replica shows it too, and the backoff of route changes does not remove it. There are two candidates. `Session::exchange_with_replica` drops the connection
  if one sample at the silence timeout is `Stalled`, which a retransmission timeout causes. `UNACKNOWLEDGED_TIMEOUT` in `crates/transport/src/connector.rs` ends it after 3 s.
- **Fix:** none was tried. Both timeouts also detect real partitions. Use smaller batches on such a link.
- **Test:** none. The reproduction needs random packet loss in the kernel, and does not fail in every run.
