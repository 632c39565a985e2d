# A hot page behind index runs without images is read one block at a time

- **Found by** a model tester, in the [faster index](../../design/archive/index-speed.md), before any release had it.
- **Symptom.** One page had most of 245 MiB of log, which was indexed as a backlog. With 30 ms for each request, its old read took 25 to 54 s and up to 1,553 requests in series, in place of 1.1 s and 25.
- **Cause.** A run behind a gap left its images to the merge. Until then, a read followed the page's whole chain.
- **Fix.** A page with over 2 MiB of entries in a run gets its images behind a gap too. Less hot pages still wait for the merge.
- **Cost.** Such a run reads that page's start from unindexed segments.
- **Test.** `page_with_most_of_a_run_gets_its_images_behind_a_gap`.
