# A restore at the end of a stream repeated sequence values

- **Found by:** a model testing the PostgreSQL fixes.
- **Symptom:** After `SET LOGGED` on the streamed primary, a cluster that was restored at the LSN of `end-stream` gave out 10 committed ids
  again.
- **Cause:** A restore dropped the files of the stock server's shutdown, which have the sequences and BRIN range maps that its WAL lacks.
- **Fix:** A restore at that LSN keeps them. A promotion in the source cluster was already refused. A restore at an earlier LSN of the
  stream, or one whose first primary is a promoted read node, still has the pages of a stock standby.
- **Test:** `stream_end::restore_at_the_end_of_a_stream_keeps_what_the_wal_lacks`.
- **Cost:** Such a restore also copies the unlogged tables, through the temporary directory, and fails if their objects are damaged.
