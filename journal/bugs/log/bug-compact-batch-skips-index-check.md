# A compact custom format's batch skipped the index check

- **Found by:** a model testing clients under faults.
- **Symptom:** A batch of 600 kB with 4-byte records changed 150,000 sparse pages, at a `memory_limit` of 64 MiB. It was saved, the page servers reported
  `page_memory_full`, and every writer stopped.
- **Cause:** The leader measured only batches above 1/32 of the index's headroom. That assumes 13 bytes of log for each page, which no rule demands of a custom format.
- **Fix:** The leader measures every batch, including a bulk writer's, unless the format's `has_compact_records` is false. It is false for `native` and `postgres`.
- **Test:** `short_batch_of_a_compact_format_is_saved_only_if_it_fits`.
- **Cost:** The leader splits each batch of a custom format once more, or twice more if it has waited. The time is not measured.
