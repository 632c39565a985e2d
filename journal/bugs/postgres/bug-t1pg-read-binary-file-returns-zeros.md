# pg_read_binary_file returned zeros for pages

**Found by** a model testing compute nodes.

**Symptom.** 8,192 zero bytes for a page with a committed row.

**Cause.** `fread` and `read` bypass the overlay.

**Fix.** A session's `fopen` or read-only `open` of a relation's file fails.

**Test.** `incomplete_wal::functions_that_read_files_refuse_a_relation`.

**Cost.** Those calls are errors.
