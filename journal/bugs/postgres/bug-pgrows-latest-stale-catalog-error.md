# A `'latest'` statement answered from the old catalog

**Found by** a model testing read nodes.

**Symptom.** After a failed wait, a committed column, table or grant gave 42703, 42P01 or 42501.

**Cause.** The executor's hook raised the wait's error, after parse analysis had used the old catalog.

**Fix.** After a failed wait, an error context callback replaces each error but 57014, 40001 and 25P02. It is installed again at each `ReadyForQuery`, since an error removes it. A hook after parse analysis refuses a statement that is only prepared.

**Test.** `read_consistency::comparison::failed_wait_hides_the_old_catalog_and_the_old_snapshot`.

**Cost.** After a failed wait, a syntax error is reported as that failure too.
