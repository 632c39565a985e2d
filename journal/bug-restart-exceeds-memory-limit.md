# A restart took a page server past `memory_limit`

- **Found by:** a model fixing the other excesses of memory.
- **Symptom:** after a drop of 350,000 pages, a server with 52 MiB restarted with a peak of 64 MiB.
- **Cause:** recovery expired history only at the end of the journal, so every page that the journal changes was active at once.
- **Fix:** a catalog that outgrows its share is recovered again. The first pass notes each page's last entry, and the second expires the
  page after it.
- **Test:** `dropping_a_large_file_stays_within_the_memory_limit`.
- **Cost:** such a restart reads the journal twice. A page stays active between two of its entries.
