# Only a client's most specific cap applied

- **Found by:** a model checking the promises of `clients limit`.
- **Symptom:** with 1 kB/s on `loader` and 1 GB/s on `loader@HOST`, that host's processes wrote at full speed.
- **Cause:** the leader looked up the first matching name, for writes and for reads.
- **Fix:** a batch is charged to every matching write cap, and waits for all. Every read cap is divided, the more specific ones first, and a reader gets its least
  share. It asks a wider cap for no more than a narrower one gives it, so others get the rest. `clients list` shows the lowest cap.
- **Test:** `lowest_write_cap_applies_whichever_name_has_it`, `every_read_cap_applies_and_a_lower_one_leaves_its_share_to_others`,
  `test_cap_of_a_program_applies_beside_a_higher_cap_of_its_host`.
- **Cost:** a higher cap on a host no longer exempts it from its program's cap.
