# A drain turned 4 s of wrong bytes into a lost page

- **Found by:** a model testing real processes.
- **Symptom:** with `copies = 1` and `no_archive`, the drain succeeded, the source dropped its shard, and the page stayed `corrupt`.
- **Cause:** the second attempt to copy the shard stored a damage marker at once.
- **Fix:** a copy with markers is kept only if each of those pages has failed in every attempt for 30 s. An attempt reads the whole shard, so the delays of its pages overlap. The target keeps the times, so it also works with a source of 0.3.0.
- **Test:** `drain_waits_for_a_page_whose_bytes_are_briefly_wrong`, `each_page_must_fail_in_every_attempt_for_the_whole_delay`.
- **Cost:** a shard with a lost page gets its new copy 30 s later, and is copied repeatedly meanwhile. After 30 s the move still lost the page, [until it stopped dropping the last source](bug-move-drops-last-source-of-mismatched-page.md).
