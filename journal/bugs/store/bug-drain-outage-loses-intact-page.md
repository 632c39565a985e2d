# An outage during a drain lost a page's only intact copy

- **Found by:** a model testing the store's fixes.
- **Symptom:** under `no_archive`, with one copy damaged and the drained server down for 20 s, the drain succeeded and the page was
  `corrupt`.
- **Cause:** the fix of bug-damaged-page-replaces-silent-copy.md took a drain for the operator's acceptance of the loss.
- **Fix:** only the server's own report counts: a damaged page, or a missing shard.
- **Test:** `damaged_page_does_not_replace_the_copy_of_a_silent_draining_server`.
- **Cost:** the drain of a lost server waits, if the other copy has a damaged page, until that server starts on an empty directory.
