# A promotion ended the node's pg_receivewal

**Found by** a model testing compute nodes.

**Symptom.** `server reported unexpected next timeline 0`.

**Cause.** A cascading WAL sender takes the end of recovery for the end of its timeline.

**Fix.** Just before each send, the library makes it a primary's sender if recovery has ended. If recovery ends between that check
and PostgreSQL's own, the receiver still has to reconnect.

**Test.** `backup::wal_receiver_of_a_read_node_keeps_its_stream_through_the_promotion`.

**Cost.** None.
