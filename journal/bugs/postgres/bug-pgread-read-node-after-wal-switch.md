# A read node could not read after a WAL switch

**Found by** a model testing read nodes.

**Symptom.** Reads failed with `position is too old` while the primary was idle.

**Cause.** The lease followed the replay position, but the read position stays before a switch record.

**Fix.** The heartbeat reports the read position, and the lease follows that.

**Test.** `wal_switch::read_node_keeps_its_history_after_a_wal_switch`.

**Cost.** None.
