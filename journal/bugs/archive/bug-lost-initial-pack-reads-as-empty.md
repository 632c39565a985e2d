# A shard that had lost its first pack was rebuilt as empty

- **Found by:** a model that ran the existing tests.
- **Symptom:** `log force-recover` advised erasing a page server although the archive had lost the pack of a snapshot of the start position. No release has this bug.
- **Cause:** a snapshot without its pack is replaced by an older one, or by the empty start. A snapshot of the start position that has pages shows that the start was not empty.
- **Fix:** such a snapshot is not replaced, so the rebuild fails. Changing the tests' set-up was considered, but they were right: the rebuild lacked a page.
- **Test:** `operator_is_not_told_to_erase_pages_that_the_archive_has_lost`, `operator_is_not_told_to_erase_pages_whose_history_the_archive_has_lost`.
