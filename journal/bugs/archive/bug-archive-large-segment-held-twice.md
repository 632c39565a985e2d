# A segment with a very large batch was in memory twice

- **Found by:** a model reading the fixes for `memory_limit`.
- **Symptom:** none was measured. By the code, a segment of 28 MiB could take 50 MiB or more, where a job reserves 16 MiB.
- **Cause:** the whole object was downloaded, perhaps twice by a hedge on S3, and then decompressed. A load also counted each such segment as 8 MiB.
- **Fix:** a segment of 12 MiB or more is read in ranges of 2 MiB, and decompressed as they arrive. A load has fewer such segments in flight.
- **Test:** `large_segment_is_read_in_small_ranges_and_its_damage_is_found`, on a directory. The peak was not measured on S3.
- **Cost:** up to 15 requests in series for such a segment.
- **Not covered:** its body, of up to 28 MiB, is still whole in memory, since it has one checksum.
