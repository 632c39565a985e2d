# One copy's slow CPU slowed every writer

- **Found by:** a model testing the known issues
- **Symptom:** A copy with a fifth of a core cut writers from 5.1 to 1.8 MB/s.
- **Cause:** The leader compared only the disks of a shard's copies.
- **Fix:** Workers report their busy fraction in three windows of 300 ms. One that would throttle writers leaves the in-sync set if it was 85%
  busy in each, while another copy of each of its shards was at most 40% busy. Both index the same log, so a general overload raises both.
- **Test:** `copy_with_a_slow_cpu_delays_no_append`, whose model now reports the busy fraction.
- **Cost:** An optional field in progress reports. Writers that saturate every copy are slowed for some seconds, until the difference shows. A copy
  that is under about twice as slow stays in the set.
