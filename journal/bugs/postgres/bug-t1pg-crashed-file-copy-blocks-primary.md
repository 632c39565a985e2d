# A FILE_COPY that never committed blocked every primary

**Found by** a model testing compute nodes.

**Symptom.** The error said to drop a database that did not exist.

**Cause.** A copy counted whether or not its transaction committed.

**Fix.** A copy without a commit before the next shutdown checkpoint is forgotten, and its directory is left out.

**Test.** `stream_end::file_copy_that_never_committed_does_not_block_the_move`.

**Cost.** None.
