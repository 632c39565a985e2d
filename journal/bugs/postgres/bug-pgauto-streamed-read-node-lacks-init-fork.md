# A read node of a stream lacked the init fork of an unlogged bloom index

**Found by** a model testing compute nodes.

**Symptom.** After the move and a failover to that node, every insertion failed.

**Cause.** Stock WAL lacks that fork, and only the snapshot of `end-stream` had it.

**Fix.** The first primary after a stock server logs each page of an init fork that has no LSN.

**Test.** `stream_end::read_node_of_the_stream_gets_the_init_fork_that_stock_wal_lacks`.

**Cost.** One read of every init fork at that start.
