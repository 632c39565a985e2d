# Refused appends filled the leader's link

- **Found by:** the preload of a [run with 24 client machines](../../measurements/where-the-time-goes-on-many-machines.md), whose 48 writers each keep 8 MiB in flight.
- **Symptom:** the leader received 123-170 MB/s and saved 55-79, later 47. With a third of the clients running at a time, it received 107 and saved 94.
- **Cause:** appends that wait for replication were refused above 256 MiB. Each refusal made its writer resend after 20 ms, so the resent batches took the
  link from replication, which kept the backlog full. Five writers with full windows of 64 MiB are enough.
- **Fix:** while the replication window is full, an append waits in its connection, which is not read meanwhile. Connections take turns, and TCP slows
  the writers. Above 256 MiB of waiting appends, one for each connection, the old refusal still applies.
- **Result:** in three alternating pairs, the clients sent 2.0-2.1 times the saved bytes before, and 1.0-1.1 after. The rate was 116, 103 and 77 MB/s before,
  and 107, 144 and 99 after, which these machines' noise does not resolve.
- **Options not built:** a slower growth of the writer's window changes nothing, since a resend of one batch is refused too. A longer retry delay only
  bounds the waste. A larger backlog delays replies beyond the 3 s after which a writer reconnects and resends everything.
- **Test:** `appends_that_wait_only_for_replication_are_never_refused`.
