# A restart of a streamed server made a second primary

**Found by** [a model's test of automatic failover](../../reviews/failover-test.md).

**Symptom.** Nodes with `--role auto` followed a stream. The stock server and then the stream were stopped and started, as a reboot does. A node had taken over
meanwhile, the stream was refused, and both servers acknowledged commits. With `--priority 0`, the stream resumed.

**Cause.** A stream that stops after its server records the end of the stream, if it can read the data directory. That proves that the log is complete, but not that
the server stays down, and no fence stops a stock server. Until then, only an operator's `start` had acted on that record.

**Fix.** `end-stream` also writes an empty object under `requested-stream-ends/`, and a nominee needs that. A field in the record would have changed a format of 0.2.0.
The loss of the object only causes the refusal again.

**Test.** `failover::restart_of_a_streamed_server_causes_no_takeover`.

**Cost.** A move to nodes with `--role auto` always needs the command.
