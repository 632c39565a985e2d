# A node at a recent fixed position exited when its lease ended

- **Found by:** a model that compared public reports of other systems.
- **Symptom:** Under writes the node closed its sessions, although a new node at the same LSN read every row from the archive.
- **Cause:** Only the first request for the lease fell back to the archive.
- **Fix:** Each renewal does, and the node exits only if the archive lacks its position too.
- **Test:** `fixed_node_reads_the_archive_after_its_lease_has_ended`.
