# A primary that reached only a follower was never replaced

**Found by** [a model's run of failovers](../../reviews/safety-checks.md#automatic-failover-at-full-length), once in 593 rounds.

**Symptom.** The primary was cut off from the log's leader, and the third replica was paused. It closed its sessions and refused new ones, but no node took over for 120 s, and `status` named no problem with it.

**Cause.** A follower forwards renewals but not reports. A leader counts the renewals of a holder that has sent it no report, which it takes for a stream. A new leader had none from this primary.

**Fix.** The session's record keeps the condition of an elected fence, and no leader counts the renewals of such a session.

**Test.** `renewals_keep_a_stream_but_not_an_elected_primary_that_sends_no_reports`. On real processes, with the new leader unreachable, commits stopped in three rounds of three before the fix, and resumed in two of two after it.

**Limit.** A node with `--role auto` that `postgres promote` has made the primary is not covered.
