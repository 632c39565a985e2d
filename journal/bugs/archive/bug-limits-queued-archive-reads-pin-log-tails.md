# Each queued archive read kept a log tail

- **Found by:** a model that tested real processes.
- **Symptom:** both servers were wiped in a burst, under 100 reads a second of the newest position. They grew to 1,193-1,701 MiB at a `memory_limit` of 256 MiB, and stayed there.
- **Cause:** a read cloned the tail's parts before it queued for a permit, and stayed queued after its client had left. The tail's limit counted only its own list.
- **Fix:** a read takes the tail after its archived page is cached, and a part counts until its last reader drops it. A full tail waits for the archive, and is no longer downloaded again. A request that cannot start within 1 s is refused. [The design](../../design/archive/shared-log-scan.md) has the limits.
- **Test:** `reads_that_wait_for_their_position_delay_no_other_read` covers the queue. The case itself needs 900 MB of log, and now peaks at 237, 219 and 263 MiB.
- **Not covered:** the last of those exceeds the limit. Downloads and started pages are bounded, but nothing reserves them while a store catches up, which is the likely cause.
- **Cost:** under overload, a client gets a retryable refusal instead of a long wait.
