# A delayed fence could replace its own repetition

**Found by** a model reading [the repeated fence](../postgres/bug-start-ends-at-slow-fence.md).

**Symptom.** After a timeout of 10 s, a takeover requested a second exclusive session. If the first request then arrived before its cancellation, it would
fence the new primary, and leave the cluster without one. The two requests were seen; that order of arrival was not.

**Cause.** Each call of `open_writer` has its own `request_key`, and the cancellation is sent in the background.

**Fix.** One call resends the same request for the takeover's whole minute. Only a later step's timeout repeats the takeover, and by then the log knows the key.

**Test.** `metadata::failed_start::start_repeats_a_fence_that_has_timed_out` requires a single key.

**Cost.** If the log stops answering during a repetition, a takeover can take up to two minutes to fail.

**Limit.** A request that is delayed for over a minute, together with its cancellation, can still fence the session of a later command.
