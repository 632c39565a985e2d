# A time inside a lost segment mapped to the position before it

Found by a model reading the search for a time. It was not reproduced on real processes.

**Symptom.** `archive position` was early by the lost segments, without an error.

**Cause.** The search takes the last listed segment whose time is early enough, and did not check that the next one exists.

**Fix.** It fails if a gap follows the result, unless the time is so recent that the gap can be an upload in flight.

**Test.** `missing_objects::time_before_a_gap_is_not_resolved`.
