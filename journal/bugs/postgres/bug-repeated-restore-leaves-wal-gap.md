# A repeated restore left a gap in the WAL before the log

Found by a model reading `restore`.

**Symptom.** A restore was interrupted while it wrote a snapshot's WAL, and its repetition chose a newer snapshot. Under `wal_keep_size`, each
primary then failed to restore the segment in which the first part ended, retried it every second, and restored no later one.

**Cause.** A position after the last object of `initial-wal/` that precedes it is an error, since it can be damage, and every error was retried.

**Fix.** A restore first deletes the objects that do not reach its own WAL. A node skips a segment whose WAL is missing or damaged, with an error
in its log, which also covers archives that already have such a gap.

**Test.** `repeated_restore_leaves_no_gap_in_the_wal_before_its_snapshot`.
