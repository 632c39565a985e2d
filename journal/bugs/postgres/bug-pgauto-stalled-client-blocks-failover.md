# One client that stopped reading prevented the failover

- **Found by:** a model that tested failover.
- **Symptom:** The successor's replay waited for a buffer pin of a `pg_dump | less`, and the promotion was repeated without end.
- **Cause:** A process that waits to write to its client handles no recovery conflict, only SIGTERM.
- **Fix:** During a promotion, a process that has ignored a conflict for 0.5 s in that wait sends itself SIGTERM. If replay stalls for 30 s for any other reason, a nominated node starts again as the primary.
- **Test:** `client_that_stops_reading_does_not_block_a_promotion`. No test covers the restart.
- **Rejected:** Restarting after a short stall. It closes every session and empties the cache, also when replay only waits for a page server.
