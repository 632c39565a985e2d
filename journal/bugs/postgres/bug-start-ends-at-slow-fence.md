# A start ended when one call of its fence took 10 s

Found by two failures of the tests, at a load average near 280 on 32 cores.

**Symptom.** `postgres start` exited with `no reply within the timeout of 10s` while it was fencing the previous primary. The docs allow a minute.

**Cause.** The first call to the log that timed out ended the start. It is not known why those calls were that slow. Both went through the tests' proxy,
which [forks delayed](../../reviews/postgres-test-races.md).

**Fix.** A start repeats its takeover for up to a minute. [So does a promotion](bug-promotion-ends-at-slow-fence.md).

**Test.** `metadata::failed_start::start_repeats_a_fence_that_has_timed_out`.

**Cost.** If the log stops answering during the fence, the start fails after about a minute instead of 10 s.

**Limit.** A timeout in an earlier step still ended a start, until [a later fix](bug-leads-start-ends-at-brief-outage.md).
