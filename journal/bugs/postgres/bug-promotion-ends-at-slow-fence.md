# A promotion ended when one call of its fence took 10 s

**Found by** a failure of `promises::recorded_history_keeps_every_promise`, at a load average near 260 on 32 cores.

**Symptom.** `postgres promote` failed with `the connection to log-replica:2 ... failed` after the log's leader was killed. The call may have
fenced the previous primary, and the cluster then had none until someone repeated the command.

**Cause.** [A start](bug-start-ends-at-slow-fence.md) repeats its takeover after a retryable error of the log, but a promotion did not.

**Fix.** Both use the same loop, for up to a minute.

**Test.** `metadata::failed_start::promotion_repeats_a_fence_that_has_timed_out`.

**Cost.** If the log stops answering during the fence, a promotion fails after about a minute instead of 10 s.

**Limit.** A timeout before the takeover still ends a promotion, which has then fenced nobody.
