# The move accepted a log that lacked a database

- **Found by:** a model testing the PostgreSQL fixes.
- **Symptom:** After a streamed `ALTER DATABASE ... SET TABLESPACE` and a shutdown, a primary opened without that database, and a base
  backup from a read node omitted it.
- **Cause:** [An earlier fix](bug-t1pg-crashed-file-copy-blocks-primary.md) forgets a file copy whose transaction has no commit. PostgreSQL
  logs this copy with transaction id 0, which no commit matches.
- **Fix:** A copy without a transaction id stays missing until it is dropped, in the agent and in the library.
- **Test:** The two tests `stream_end::database_in_a_new_tablespace_blocks_*`.
- **Cost:** A `SET TABLESPACE` that failed after its copy also blocks the move, until the database is dropped or a new backup is imported.
