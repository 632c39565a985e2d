# The move lost commits that the stream had not saved

**Found by** a model testing the import and the move.

**Symptom.** After a log outage during the stock primary's shutdown, the new primary had none of 100,000 rows.

**Cause.** Nothing checked where the stream ended.

**Fix.** A takeover after a stream needs a record of its end. `postgres end-stream` writes it if the log ends with the shutdown
checkpoint of the stopped server's directory, or with `--accept-loss`. A stream that can read the directory does so when it stops.

**Test.** `stream_end::takeover_after_a_stream_needs_its_end_or_an_accepted_loss`.

**Cost.** One more step for a remote stream or a failover, and a new archive object.
