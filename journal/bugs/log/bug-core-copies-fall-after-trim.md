# Under `no_archive`, `copies` fell to 1 although the log was trimmed

- **Found by:** a model testing the core on real processes.
- **Symptom:** in a rolling change of `copies`, a leader that had started before the first trim dropped every second copy. One lost disk then lost 30 of 64 pages.
- **Cause:** the guard read `trimmed` from the core's status, where it was always 0.
- **Fix:** the core returns a `CoreStatus`, which has no such field, and the leader refuses such a map. See [the design](../../design/log/trimming-without-an-archive.md).
- **Test:** `log_is_either_trimmed_or_gives_up_its_second_copies`.
- **Cost:** none.
