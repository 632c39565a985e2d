# A branch failed every read after its parent's retention pass

Found by a model testing the archive's reader on real processes.

**Symptom.** Reads timed out until the page servers restarted, although the archive was intact.

**Cause.** The reader downloaded whole cached groups of segments, and retention had deleted the part after the pin.

**Fix.** If a group fails, the reader drops that listing and downloads only the window that it needs. So a damaged segment outside the window fails no read either.

**Test.** `long_lived_reader::branch_is_read_after_retention_has_deleted_the_rest_of_a_listed_group`.
