# Page servers answered "unwritten" for the pages of a FILE_COPY database

**Found by** a model auditing the manual's caveats.

**Symptom.** A program that speaks the protocol itself got an empty page frame for a table with rows.

**Cause.** One marker page records the copy, and only the shipped clients read it.

**Fix.** A worker holds back an unwritten page or a file size until its host has read the marker, and an archive reader reads it itself. A client that checks the marker says so in `watch_load`,
so the reads of compute nodes, which must work without a log majority, are unchanged.

**Test.** `unsupported_wal::file_copy_on_a_streamed_primary_affects_only_the_copy`.

**Cost.** For other clients of a PostgreSQL cluster, those of 0.3.0 included, such a reply waits for a read of another shard, and needs a log majority.

**Rejected.** A marker in every shard needs no request, but turns one small WAL record into 4,096 pages, which admission does not count. It would also miss existing copies.
