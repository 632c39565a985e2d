# A restarted page server never caught up

- **Found by:** a model testing real processes.
- **Symptom:** behind a backlog of small records above its record memory, `received` stopped without any problem in `status`, unless the peer was down.
- **Cause:** eviction's tasks waited for versions from the peer, whose replies were handled only while the record buffers had room. The blocked installation also disabled the calls' timeouts.
- **Fix:** an installation waits only for the disk, since it shrinks the buffers. If the disk has no room for 500 ms, its requests end and the store does its own redo. Shard loads keep the old condition.
- **Test:** `backlog_of_small_records_is_indexed_while_the_peer_provides_versions`. The simulator draws task limits from 1.
- **Cost:** none.
