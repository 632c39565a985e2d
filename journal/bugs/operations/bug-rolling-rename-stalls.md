# The runbook lacked the remedy for a rolling restart that changes every address

**Found by** a model testing the log service. 092edbd needs no remedy.

**Symptom.** `cluster.toml` replaced every IP address by a host name of the same machine. The first restarted replica stayed
`shard_map_unconfirmed`, so `ok-to-stop` refused the next, although the runbook said to restart them all. No request failed.

**Cause.** `has_relocated` compares address strings, so the replica may be a copy's, and accepts no peer's confirmation of the shard map. That is intended.

**Fix.** The runbook and the changelog name `servers add`, which puts the new addresses into the map. The code is unchanged, and so is the problem's
message, which does not name that command.

**Test.** None in CI. A model completed the rolling restart on real processes with `servers add` before it, and with `servers add` after the refusal.

**Cost.** None.
