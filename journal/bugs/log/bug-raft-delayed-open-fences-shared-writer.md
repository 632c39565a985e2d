# A delayed exclusive open fenced later shared writers

**Found by** a model testing the log.

**Symptom.** A request arrived after its call had timed out and its process had exited. It fenced a shared writer that had opened since.

**Cause.** Its condition named only the last exclusive session.

**Fix.** The condition also names the last session of any kind. After a refusal for that reason, the leader lets no shared session open for 2 s or until an exclusive one has, so that the repetition of a live caller succeeds.

**Test.** `exclusive_request_fences_no_later_shared_session_and_its_repetition_does_not_starve` in the log's tests of sessions.

**Cost.** An optional field in two messages. A dead caller's request delays shared opens by 2 s.

**Rejected.** A deadline in the leader's clock would still fence a writer that opens between the caller's death and that deadline.
