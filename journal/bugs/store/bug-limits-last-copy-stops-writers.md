# A last copy stopped all writers while it caught up

- **Found by:** a model testing real processes.
- **Symptom:** writers saved nothing while the copy indexed 600 MB, and `status` named memory at a usage of 0.17.
- **Cause:** full record buffers, which any long catch-up has, gave a limit just after the copy's received position. A last copy is in the in-sync set, so it applied.
- **Fix:** the limits on record memory, chains and replay capacity of a copy that does not serve are ignored. Scarce memory, disk space, apply lag and the index still count. Writers then saved 130 MB during 647 MB.
- **Test:** `backlog_of_a_last_copy_that_catches_up_stops_no_writer_unless_its_memory_is_scarce`.
- **Cost:** none.
