# An overloaded core answered half as many reads

- **Found by:** `workloads/read-overload.toml`.
- **Symptom:** in a lasting overload, the rate fell to half of the peak, with waits of 400 to 700 ms in the worker.
- **Cause:** reads at slightly old positions applied whole chains, in several steps. Turns started them faster than they finished, until windows allowed only 2 pages for each send.
- **Fix:** started reads finish before the next turn, within a time limit, and the cache keeps older states. See [the measurements](../../design/store/batching-under-load.md#the-bad-state-profiled).
- **Test:** `reads_of_several_short_steps_do_not_accumulate`, `costly_reads_delay_the_next_turn_for_a_bounded_time`.
- **Cost:** a cached read may wait up to 1 ms behind a turn of costly reads.
