# A promotion fenced the primary and then crashed

Found by a model testing the failures of compute nodes.

**Symptom.** With the log ending 8 or 16 bytes before a page's end, the read node failed on an invalid record length.

**Cause.** A recycled segment had old bytes after the log's end, which recovery took for the start of a record.

**Fix.** The promotion zeroes the rest of that page before it ends recovery.

**Test.** `metadata::start_and_promotion::promotion_ignores_old_bytes_between_the_end_of_the_log_and_of_its_page`.

**Cost.** None.
