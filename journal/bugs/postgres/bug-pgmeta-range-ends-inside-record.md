# `restore` refused the newest position of `archive range`

Found by a model testing large WAL records.

**Symptom.** After a crash inside a record of over 20 MiB, the range ended inside that record.

**Cause.** It ended at the last archived batch, and such a record has several.

**Fix.** `archive range` and `archive position` print the start of that record.

**Test.** `large_record::restore_accepts_the_newest_position_of_a_log_that_ends_inside_a_record`.

**Cost.** They read one more segment if the position is at a WAL page's end.
