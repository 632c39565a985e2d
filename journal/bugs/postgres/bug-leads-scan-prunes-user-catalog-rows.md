# A scan across a promotion pruned rows of a user catalog table

**Found by** a model reading the code.

**Symptom.** An output plugin saw 1,346 of the 2,000 rows that the table had at the decoded change.

**Cause.** The scan kept the read node's horizon, and the promotion cancelled only the readers of system catalogs.

**Fix.** If a slot has a `catalog_xmin`, the promotion cancels the statement of each transaction that holds a relation's lock for 100 ms. A later transaction of the same session is spared.

**Test.** `wal_consumers::slots::scan_across_a_promotion_keeps_the_rows_of_a_user_catalog_table`.

**Cost.** With such a slot, a long query on the promoted node is cancelled whatever it reads.

**Rejected.** The startup process cannot read a table's options without a database connection. An artificial `catalog_xmin` during recovery would mislead temporary logical slots.
