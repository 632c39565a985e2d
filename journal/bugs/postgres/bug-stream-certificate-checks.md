# Two certificate checks of the stream were lenient

**Found by** a model reviewing the TLS code.

**Symptom.** The stream accepted a root file with only an intermediate, which libpq refuses. So it also ignored the validity and the constraints of the root above it.

**Cause.** Every certificate in the root file was a trust anchor. A TLS 1.2 signature was also tried with algorithms that the key does not state.

**Fix.** Only self-signed certificates are anchors, and the others can complete a chain. The key's algorithm identifier must match.

**Test.** `stream_accepts_the_connections_that_libpq_accepts` and `signature_needs_the_algorithm_that_the_key_states`.

**Cost.** A root file without the root no longer works.
