# Sessions of crashed clients stall commits at each log segment (open)

- **Found by:** a model testing the core on real processes.
- **Symptom:** with 4,090 abandoned sessions of 64 appends each, the slowest append of each 32 MiB took about 80 ms instead of 10, on three shared CPUs. No answer was wrong.
- **Cause:** each segment starts with the whole state, which a replica encodes under its lock and writes before the next entry. A full table of such sessions makes that 6.2 MB, even without holders. It was not profiled.
- **Partly fixed:** [a packed form](../../design/log/session-snapshots.md) keeps every result and checksum in 42% of the bytes. The checksums alone exceed the limit of the test.
- **Test:** `snapshot_with_a_full_table_of_idle_sessions_is_no_larger_than_a_large_batch`, which is expected to fail; `full_table_takes_under_9_bytes_for_each_result`, `snapshot_keeps_every_result_and_checksum_in_each_cluster_version`.
