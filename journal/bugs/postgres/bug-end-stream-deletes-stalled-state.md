# `end-stream` deleted the state of a node that then opened

Found by a model reading `end-stream`.

**Symptom.** A compute node took over and stalled before its first WAL. `end-stream DATA_DIRECTORY` then deleted its durable state, and the node
opened without the files that the command had just archived, such as the unlogged tables.

**Cause.** The command took "the log ends with the server's shutdown" for "every node that has taken over has failed".

**Fix.** It opens an exclusive session after its checks and uploads, verifies that the log has not grown, and deletes only the states of earlier
sessions. A fence before the checks would stop a working primary or stream for a command that is then refused.

**Test.** `end_of_a_stream_fences_a_stalled_takeover_before_it_deletes_its_state`.
