# An earlier trim limit was carried out after `copies` had fallen to 1

- **Found by:** a model testing the core on real processes.
- **Symptom:** the replicas trimmed 32 MB with one copy, and one lost disk then lost about 25 of 64 pages.
- **Cause:** the guards tested what was trimmed, not what a replica was still allowed to trim.
- **Fix:** a committed trim position counts as a trim. See [the design](../../design/log/trimming-without-an-archive.md).
- **Test:** `log_is_either_trimmed_or_gives_up_its_second_copies`, `proposed_map_with_one_copy_already_prevents_trimming`.
- **Cost:** `copies = 1` is refused from the first 32 MiB of log on, which can be one segment earlier than the first trim.
