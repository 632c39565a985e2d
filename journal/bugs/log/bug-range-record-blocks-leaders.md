# One range record of a custom format blocks each leader in turn

- **State:** fixed. No record is lost or wrong. The built-in formats have no such record.
- **Found by:** a model testing custom record formats.
- **Symptom:** a record of 34 bytes changed 10 or 100 million pages. It was neither saved nor refused in 70 s, the log had 40 to 74 terms, and another writer's appends
  waited for 35 to 64 s in all. With 4 billion pages, reads failed too. The engine was built with `opt-level = 1` and ran on a loaded host.
- **Cause, by reading:** `measure_batch` in `crates/log/src/service/admission.rs` splits the whole batch on the leader's thread. The followers elect another leader, to which the
  writer resends the batch. Each leader starts the 60 s before a refusal again.
- **Fix:** the leader closes its `RecordSink` after 2,097,152 changes and refuses the batch. A format with range records must stop once `is_closed`.
- **Test:** `leader_stops_splitting_a_record_of_billions_of_pages`. It covers the unbounded split, not the elections.
