# A read node of 0.2.0 gets WAL without full-page images

**Found by** a model reading the code, and then reproduced with the binary of 0.2.0.

**Symptom.** The node was paused, and lost its lease. A primary of 0.3.0 then turned images off. The node resumed, received that WAL, and would have sent it to a stock standby,
whose crash could tear a page.

**Cause.** Only a lease of 0.2.0 kept images on, and the node reads the log without one.

**Fix.** Log replicas [end such a subscription](../../design/postgres/postgres-full-page-writes.md#read-nodes-of-020) once a primary of 0.3.0 has committed its metadata.
Until then that primary writes images.

**Tests.** `read_node_of_the_previous_release_gets_no_wal_without_images` and `primary_writes_images_until_the_cluster_is_upgraded`.

**Cost.** Read nodes of 0.2.0 stop when the primary is upgraded before them.
