# No read node took over after a switch record at a segment's end

**Found by** a model testing compute nodes.

**Symptom.** Each read node logged that replay had stayed 24 bytes before the log's end, and the cluster had no primary.

**Cause.** A standby reads a record's header only once it has received a byte beyond it, and this record is only a header.

**Fix.** The waits of a promotion and of `read_consistency = 'latest'` end 24 bytes earlier, where no other record can start. The end of recovery reads the record from `pg_wal`.

**Test.** `wal_switch::read_node_takes_over_after_a_switch_record_that_ends_its_segment`.

**Cost.** None.
