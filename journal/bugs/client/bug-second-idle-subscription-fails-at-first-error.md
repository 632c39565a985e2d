# A subscription failed at once, long after a cancelled wait

- **Found by:** a model testing the clients on real processes.
- **Symptom:** A wait was cancelled during an outage. Much later, the next one failed after 0 s, although the log served.
- **Cause:** The time between the calls counted as time of failure.
- **Fix:** Only the time inside calls counts. Starting the timeout again in each call was rejected, since a caller with short waits would never learn
  of an outage.
- **Test:** `time_between_reads_does_not_count_against_the_timeout`.
- **Cost:** None.
