# A session that outlasted a promotion broke logical slots

**Found by** [a model's test of automatic failover](../../reviews/failover-test.md), once in 296 rounds. A script then repeated it each time, also with `promote` of 0.2.0.

**Symptom.** After a promotion, every read of a logical slot failed with `could not map filenumber`, on every later primary too. Its unread changes were lost to the consumer.

**Cause.** Each PostgreSQL process caches the xid below which rows are dead, and computes it again only if a row is newer. A read node has none of the primary's slots, so
that horizon passed their `catalog_xmin`. After the promotion, the same session pruned catalog rows and killed their index entries. With a new session, the slot worked.

**Fix.** After loading the slots, the startup process sends an invalidation message whose callback computes the horizons again. A session also does so at its first statement
after recovery, because an open transaction may read no message. Closing the sessions would have cost every client of a read node its connection. Holding the catalog
horizon back on read nodes would have changed where their temporary logical slots start.

**Test.** `failover::session_of_a_promoted_node_keeps_the_catalog_rows_of_a_logical_slot`.

**A scan in progress.** A statement that scans a catalog across the end of recovery takes no new lock, and kept the old horizon. `catalog_scan_across_a_promotion_keeps_the_rows_of_a_logical_slot`
broke the slot that way. If any slot has a `catalog_xmin`, the startup process now waits up to 100 ms for each process to be seen without a lock on a catalog, and cancels the statements of the others.
A signal handler that lowers the cached horizon would cancel nothing, but can interrupt the code that writes that cache.

**Limit.** Such a scan of a table with `user_catalog_table = true` is not cancelled, because the startup process cannot read that option. Only custom output plugins use it.
