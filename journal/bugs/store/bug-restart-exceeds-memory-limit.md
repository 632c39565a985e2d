# A restart took a page server past `memory_limit`

- **Found by:** a model fixing the other excesses of memory.
- **Symptom:** after a drop of 350,000 pages, a server with 52 MiB restarted with a peak of 64 MiB.
- **Cause:** recovery expired history only at the end of the journal, so every page that the journal changes was active at once.
- **Fix:** a catalog that outgrows its share is recovered again. The first pass notes each page's last entry that needs expired history, and
  the second expires the page from there on. At first every entry counted, so a page stayed active between two ordinary changes.
- **Test:** `dropping_a_large_file_stays_within_the_memory_limit`, `restart_stays_within_the_limit_if_the_journal_changes_many_pages_twice`.
- **Cost:** such a restart reads the journal twice. A page stays active until its last repair, or its last version that replaced a recent one.
