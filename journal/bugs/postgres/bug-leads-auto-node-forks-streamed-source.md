# An automatic node became a second primary beside the imported server

**Found by** a model testing the move from a stock server.

**Symptom.** A node with `--role auto` started between the import and the stream. Both servers acknowledged commits.

**Cause.** Only the record of a stream kept an automatic node from taking over.

**Fix.** An import without the files of a shutdown, which has had no writer, permits no automatic takeover. That follows from the archive, so it holds for imports of earlier releases too. A node that is refused for this reason, or because of a stream, starts as a read node, and `status` names the next step.

**Test.** `failover::import_of_a_running_server_gets_no_primary_without_an_operator`.

**Cost.** The import of a base backup needs one more command before its first automatic primary.
