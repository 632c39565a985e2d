# A replaced primary answered after its successor had committed

**Found by** a model testing promotions.

**Symptom.** With the WAL just before the end of a segment, the previous primary returned an old balance up to 31 ms after its successor's commit.

**Cause.** The successor waited for the previous lease after its first flush. PostgreSQL syncs at a segment's end, so that flush was inside the first record and saved nothing. The previous primary renews its lease until the log grows.

**Fix.** The wait follows the first flush that extends the log.

**Test.** `replaced_primary::replaced_primary_reads_no_old_row_after_a_promotion_near_the_end_of_a_segment`.

**Cost.** None.

**Rejected.** Renewing the lease by the session's id would not suffice, because primaries of 0.3.0 compare positions.
