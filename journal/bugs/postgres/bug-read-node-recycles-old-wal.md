# Recovery could read old bytes before a promotion had zeroed them

**Found by** a model reviewing an earlier fix.

**Symptom.** None was seen. The [earlier failure](bug-pgfail-promotion-at-wal-page-end.md) could recur if the startup process had already read the log's last page.

**Cause.** A read node recycled segments with their old contents.

**Fix.** In recovery, an empty file takes the place of each recycled segment.

**Test.** `read_node_has_no_old_bytes_after_the_end_of_the_log`.

**Cost.** A read node allocates the blocks of each segment again.
