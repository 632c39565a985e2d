# A primary's batch could fit in no index, and block its `DROP`

- **Found by:** a model reading admission. It was not reproduced on a real primary.
- **Cause:** 512 KiB of WAL can create 8,000 files, as one row for each of many empty partitions does, which needs 3.2 MB of index. With less headroom the batch is oversized.
  It then waits although no memory is exhausted, so the reserve that leads a primary to a truncation does not apply.
- **Fix:** the shipper ends a batch at 2,048 initialized or restored pages. That is under the 1 MiB that the leader never takes for oversized, so the batch meets only ordinary pushback.
- **Test:** `batch_ends_before_its_limit_of_new_pages_but_takes_any_changes_of_old_ones`.
- **Cost:** the shipper decodes each record's block references. Only WAL with under 256 bytes for each such page gets smaller batches.
- **Remains:** changes of pages that a server has yet to load, and other persistent writers. They wait as documented. A timeout must end the session, since a delayed copy could be saved,
  and a fenced primary does not start again. That would turn stopped writes into a stopped database.
