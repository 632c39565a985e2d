# A snapshot could keep the length of a truncated segment

Found by a model reading the compute node's code.

**Symptom.** None was seen. After such a start, a relation that grew to the end of its segment would have jumped to the old length.

**Cause.** A listing can see a later segment before a truncation and an earlier one after it. Replay then finds the relation short enough, and leaves the later segment.

**Fix.** A snapshot empties every segment that follows an incomplete one.

**Test.** `snapshot_keeps_no_length_past_a_truncated_segment`.

**Cost.** None.
