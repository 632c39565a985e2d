# A writer's retries and sequence numbers

## Problem

The log leader accepts only a writer's next sequence number, and does not compare the batch of a
duplicate. Retries are therefore safe. The hard case is a permanent refusal inside a pipeline: batch
5 is invalid while 6 and 7 are in flight.

## Options

| Option | Result |
|---|---|
| Renumber 6 and 7 to 5 and 6 | A delayed copy of the old 6, on a lost connection, is then saved a second time, and the new 6 is acknowledged as its duplicate and lost. Also, batch 6 may depend on 5. |
| Open a new session | An exclusive writer would fence its own successor. |
| End the writer at any refusal | Safe, but each failed conditional append costs a new session. |
| Abort the later batches, and reuse the number only if every append that carried it was refused | Chosen. Otherwise the writer ends. |

A batch that is submitted after the refusal, but before the caller has seen it, is aborted too.
Otherwise a pipelining caller could leave a gap in its own log without knowing.

The window does no I/O. A test runs it for 3,000 seeds against a model leader, with lost connections
whose requests still arrive, and compares the log with the outcomes that the caller got.

## Pushback

Resending the whole window after each pushback would send up to 64 batches for each one that is
accepted, on a link that is already at its limit. After an error the window drops to 1, and grows by
1 for each acknowledgement. With every third batch refused, a test saves 250 batches in under 800
requests.

## Finding a new leader

Pushback is mostly a delay, so a slow acknowledgement does not mean a dead leader, and a timeout would
resend windows at the worst moment. Instead a silent leader makes the writer ask the other replicas,
every 100 ms, whether one of them leads.
