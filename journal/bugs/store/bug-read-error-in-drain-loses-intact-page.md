# A read error during a drain lost a page's only intact copy

- **Found by:** a model testing the store's fixes.
- **Symptom:** under `no_archive`, with one copy damaged and a transient `EIO` on the other, the page was `corrupt` after the drain.
- **Cause:** any earlier failure of any page of a shard on a peer counted as proof that the peer lacks every damaged page of that shard.
- **Fix:** before it marks a version as damaged, the copy asks the other peers for that version. An unreadable one fails the copy, which is
  retried.
- **Test:** `lost_page_does_not_cost_another_page_its_intact_copy`, which shows the same cause with a second damaged page.
- **Cost:** a shard with a lost page is copied alone.
