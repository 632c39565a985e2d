# Old WAL summaries blocked a start

**Found by** a model testing compute nodes during archive outages.

**Symptom.** Once `summarize_wal` had been on, no node started during an outage.

**Cause.** Every start fetched the segment in which the summaries end, which only the archive had.

**Fix.** A node fetches it only if `summarize_wal` is on.

**Test.** `silent_archive::start_needs_no_wal_of_an_earlier_tenure_or_of_old_summaries`.

**Cost.** None.

**Open.** By reading, a start with `summarize_wal` on still waits if the summaries end before the WAL of the log replicas.
