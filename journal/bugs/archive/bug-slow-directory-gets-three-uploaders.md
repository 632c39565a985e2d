# A slow directory archive never caught up after a burst

- **Found by:** a model testing the parallel uploads on real processes, before their release.
- **Symptom:** with a disk of 8 MB/s and a log of 4 MB/s, a burst of 70 MB left 85 to 133 MB unarchived for a minute, and 337 MB were stored for 205 MB of log.
- **Cause:** eight segments shared the disk and finished together. After 3 s without a new one, the other replicas uploaded the same log, which slowed the disk further.
- **Fix:** a directory gets as many segments at once as the last upload's rate writes in a second, and one at first.
- **Test:** `directory_gets_no_more_segments_than_it_writes_in_a_second` covers the rule. No test in CI has a slow disk under three replicas.
- **Open:** S3 has always had up to 40 segments in flight, and collapses alike. Behind a shared link of 8 MB/s, 66eeb32a had archived 84 of 290 MB after a minute, and the new uploader 34. At 16 MB/s only the new one recovered (one run each).
