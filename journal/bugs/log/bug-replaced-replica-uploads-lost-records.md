# A replaced log replica uploaded a segment of lost records after a forced recovery

- **Found by:** a model testing the operator's tools.
- **Symptom:** two replicas were paused during an upload to S3, and replaced in a forced recovery. When they continued, one repeated its request. A subscription and a page
  server that caught up from the archive then got the lost batch in place of the saved one. Exports and rebuilds failed.
- **Cause:** a replica checked the archive's owner once before its whole backlog, and not before a repeated request. `read_batches` returned the first of the overlapping
  segments without a comparison. No reader saw a segment that ended exactly where another did.
- **Fix:** the owner is checked before each attempt of each upload. Every reader compares the segments that overlap, and its error names both objects.
- **Test:** `replaced_log_uploads_no_segment`, `late_segment_that_ends_in_another_gib_is_not_read` and `late_segment_of_another_log_is_refused_whatever_its_end`. Only the tester's script, which CI does not run, reaches a repeated request.
- **Regression:** in its first form, a damaged or foreign segment failed reads that had not needed it before. A model saw that by reading
  (`redundant_segment_that_is_damaged_or_foreign_stops_no_read`).
- **Cost:** a listing and two reads of `owners/` for each segment. A subscription from the archive reads each of the overlapping segments.
- **Since 0.3.0:** a request that is already sent can still arrive late, but each segment names its origin, so readers ignore it (`owner_log_is_readable_beside_a_late_segment_of_another_log`).
