# Another process took a page server's released reserve

- **Found by:** A model reading the history, where a test had been changed so that it need not fill the disk.
- **Symptom:** When another process kept the disk full for a second, a later truncation of 100 MiB freed nothing.
- **Cause:** One refused write released the whole 16 MiB reserve until the shortage ended.
- **Fix:** Once no write is refused, the worker allocates the unused part again. The test fills the whole disk again, with the server paused
  so that it frees nothing meanwhile.
- **Test:** `another_process_cannot_take_the_rest_of_a_used_reserve`. `writes_resume_after_another_process_has_taken_even_the_reserve`
  covers the remaining case.
- **Cost:** A process that writes during the half second of a release still gets the reserve, and one that keeps growing gets all freed
  space. Writes then resume only once the operator frees space.
- **Failed attempt:** holding freed space in the reserve file, and releasing only what keeps the worker's margin free. In a model of both on a 64 MiB tmpfs, a process that wrote 25 MB/s
  took the margin after 2.49 s, against 2.47 s without the file: it takes each release. A fix must never need free space of the file system, so each of the store's files would need
  its own budget and reserve of allocated blocks.
