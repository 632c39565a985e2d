# A Python transaction could not write a custom format's records

- **Found by:** a model testing the clients on real processes.
- **Symptom:** `Transaction` had only native operations. A cluster of a custom format saved one, and read it as five of its own records.
- **Cause:** `Batch` lacked `add_records`, and no client compared native operations with `record_format`.
- **Fix:** `Batch.add_records` exists. Rust's `Transaction::add_record`, and the appends and transactions of Python and C, refuse native operations
  unless the format is native.
- **Test:** `test_cluster_of_another_format_gets_only_encoded_records`, `cluster_of_another_format_gets_no_native_record`.
- **Cost:** A custom format that embeds native records must pass them as bytes.
