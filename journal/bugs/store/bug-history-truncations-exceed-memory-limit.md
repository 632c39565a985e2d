# Truncations took page servers past `memory_limit`

- **Found by:** a model checking clients' recorded requests.
- **Symptom:** 9 million truncations that remove no page took a server with 256 MiB to 567 MiB, without pushback.
- **Cause:** a store keeps each truncation until the horizon passes it, for pages that it may still install. That list was not counted, and
  never shrank.
- **Fix:** the list counts as history, and shrinks. See also bug-history-large-batch-exceeds-memory-limit.md.
- **Test:** `truncations_without_effect_count_as_memory_until_the_horizon_passes`,
  `truncations_that_remove_no_page_stay_within_the_memory_limit`.
- **Cost:** such a writer gets pushback, at 192 bytes for each truncation within `history`.
