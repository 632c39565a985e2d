# The archive reader bounded neither replies nor requests

- **Found by:** a model that tested real processes.
- **Symptom:** 48 paused clients took a server to 436-463 MiB at a limit of 256 MiB. Pipelined requests did the same, and an invalid frame got no error frame.
- **Cause:** the reader had its own connection loop, without a worker's backlog limit and error frame. It spawned a task for each frame, and started all pages of a request at once.
- **Fix:** it shares the opening and the closing of a connection with the workers. Requests take permits before their task exists, and a connection with 64 KiB of unsent replies starts no read. [The design](../../design/archive/shared-log-scan.md) has the limits.
- **Test:** `paused_clients_fail_no_read_of_another`, `test_unread_replies_stay_within_memory_limit`, `test_pipelined_requests_stay_within_memory_limit` and `test_invalid_frame_gets_an_error_frame`. The 48 clients now give 77 MiB.
- **Cost:** none measured.
