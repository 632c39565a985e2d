# A move dropped the last source of a page whose bytes were wrong for 30 s

- **Found by:** a model auditing the fault model.
- **Symptom:** the only copy of a shard moved while its disk returned wrong bytes for a page for 30 s. The target stored a damage marker, and the source deleted the intact page.
- **Cause:** no duration proves that a page is damaged, yet the timer permitted a deletion.
- **Fix:** the target of a move keeps no marker if the move drops its only source. `rebuild_failing` names the page. An unreadable sector already had that effect.
- **Test:** `drain_waits_for_a_page_whose_bytes_are_briefly_wrong`, whose bytes are now wrong for over 30 s.
- **Cost:** with one copy, no archive and no whole log, a drain waits until a really damaged page is overwritten or truncated.
- **Remaining:** a lost second copy is still rebuilt with a marker after 30 s, since its source stays. A later move of that source sees two damaged copies, because a reply does not tell a marker from a mismatch.
