# Small batches with truncations hung after 256 KiB in total

- **Found by:** a model checking records of requests
- **Symptom:** The 32nd batch of a file drop and a page image had no outcome.
- **Cause:** All writers shared one fixed budget for each shortage, whatever the records cost.
- **Fix:** Workers measure and report whether they still have reserves of memory and disk space. The fixed budget applies only once one has
  none.
- **Test:** `truncations_take_page_records_along_while_the_workers_have_reserves`, `truncations_with_page_records_pass_memory_pushback`.
- **Cost:** One optional field in progress reports. Without reserves, only batches without page records pass after that budget.
