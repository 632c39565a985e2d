# One damaged segment made `archive range` print nothing

- **Found by:** a model testing the operator's tools.
- **Symptom:** with a flipped bit in the segment of the oldest position, the command failed, although the newest position was restorable.
- **Cause:** [rounding to a batch's end](bug-t3ops-range-starts-inside-batch.md) downloads that segment, and its error ended the command.
- **Fix:** the range starts at the oldest position that needs none of that segment. If there is none, the command still names the segment.
  The segment's end would not do, because a restore there replays the segment.
- **Test:** `range_starts_after_a_damaged_segment_that_holds_the_oldest_position`.
- **Cost:** one more download for each damaged segment.
