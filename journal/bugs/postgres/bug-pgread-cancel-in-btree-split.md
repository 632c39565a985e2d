# A cancelled B-tree split damaged the index

**Found by** a model testing compute nodes.

**Symptom.** After a statement timeout during a page server pause, VACUUM and `pg_basebackup` failed for good.

**Cause.** The library failed a read while `_bt_split` held a filled page that it had not logged. Later records described a page
that the page servers lacked. The 60 s read timeout could do the same.

**Fix.** A read is abandoned or times out only if nothing but shared locks holds off interrupts. Otherwise it is repeated, also in
redo, commit and abort. Any other failure of a relation's read or write under an exclusive lock stops the node.

**Test.** `cancellation::btree_split_outlasts_a_cancel_request_and_the_read_timeout` and
`failed_read_in_a_btree_split_stops_the_node`.

**Cost.** Such a statement cannot be cancelled until a page server answers. A corrupt page or a full local disk in that state ends
the primary.
