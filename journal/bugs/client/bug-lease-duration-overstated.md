# The clients' references overstated a lease's duration

- **Found by:** a model comparing the documents with those of 0.1.0.
- **Symptom:** `acquire_lease` promised the whole duration, although a shortage of memory or disk ends a lease. Likewise, `plan` omitted that a burst can double the image file.
- **Cause:** only docs/protocol.md and docs/operations.md followed those two changes.
- **Fix:** the Rust and Python references, and the output of `plan`, state the limits. The behavior is deliberate and stays: a lease that cannot end would stop all writers.
- **Test:** none, since only text changed.
- **Cost:** none.
