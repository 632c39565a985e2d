# A returning primary waited for the archive

**Found by** a model testing compute nodes during archive outages.

**Symptom.** `promote` in the directory of an earlier primary did not return during an outage.

**Cause.** The node copied all WAL since the outdated snapshot in `DIR/metadata`.

**Fix.** It keeps the WAL of that snapshot only if the copy reaches the newest one without a gap.

**Test.** `silent_archive::start_needs_no_wal_of_an_earlier_tenure_or_of_old_summaries`.

**Cost.** Like a new directory, it has no usable local snapshot until it has published its first.
