# A cancelled asyncio `acquire_lease` kept its lease

- **Found by:** a model testing the clients on real processes.
- **Symptom:** 20 of 20 calls that were cancelled after their reply left a lease whose id nobody had.
- **Cause:** The call's cleanup was disarmed on the runtime's thread, before the delivery.
- **Fix:** The future carries a `LeaseGuard`, which releases the lease unless the coroutine reads its id.
- **Test:** `test_cancelled_call_releases_the_lease_that_it_has_acquired`.
- **Cost:** None.
