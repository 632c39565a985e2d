# One lost page filled a page server's disk

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** a page without an intact copy got 2% of the writes, and `runs` grew almost as fast as the whole log. No release has this bug.
- **Cause:** each of its runs kept a segment that it shared with other pages' expired history.
- **Fix:** the runs of suspended pages have their own segments.
- **Test:** `suspended_page_does_not_keep_the_expired_runs_of_other_pages`.
- **Cost:** such a page still keeps its own new records until it is overwritten or truncated.
