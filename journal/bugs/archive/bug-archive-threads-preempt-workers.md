# The archive's threads delayed reads, and the index starved

- **Found by:** a model, in the first full-rate runs with an archive.
- **Symptom:** 32 of 38 seconds missed the latency goal. The index grew by 30 MB/s beside a normal log of 40, and not at all in an overload.
- **Cause:** the kernel let a thread of any priority keep a worker's core until its next tick. Polling workers left the index a tenth of a core, and two rules throttled it further.
- **Fix:** [background threads](../../design/store/background-threads.md) yield every 200 us, workers do not poll beside them, and the rules are deleted. Snapshots run on such threads, and wait in a burst until they are overdue.
- **Tests:** `computation_without_an_await_yields_before_and_after_a_sleep`, `blocking_task_yields_only_in_the_pool_of_a_background_thread`,
  `worker_polls_only_while_no_background_thread_is_runnable` and `background_thread_gets_the_unused_quota_and_at_least_a_tenth_of_a_cpu`. The latency itself needs dedicated cores, so `bench` shows it.
- **Cost:** a worker that sleeps answers about 40 us later than one that polls. Beside other processes that fill every CPU, snapshots get a tenth of their former share.
