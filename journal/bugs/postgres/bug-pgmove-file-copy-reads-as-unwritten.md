# A streamed FILE_COPY database read as unwritten

**Found by** a model testing the import and the move.

**Symptom.** `get_page` returned nothing, and `export` succeeded without the files.

**Cause.** Only the `get-page` command read the marker.

**Fix.** The client reads the marker for an unwritten page and for a file's size. `export` fails if it has written a marker.

**Test.** `unsupported_wal::file_copy_on_a_streamed_primary_affects_only_the_copy`.

**Cost.** One more request for those calls, with the `postgres` format only.
