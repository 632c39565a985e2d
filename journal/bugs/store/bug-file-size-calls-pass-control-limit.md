# Waiting file size calls passed the limit on control requests

- **Found by:** a model testing real processes.
- **Symptom:** a worker let 1,000 `get_file_size` calls of one connection wait for their position. The limit is 256.
- **Cause:** the limit counted only the calls that have a task. `get_file_size` and `list_pages` wait in the worker's read queue.
- **Fix:** those that wait for their position count too. Those that are ready stop the reading of the socket, as reads do.
- **Test:** `file_size_calls_that_wait_count_towards_the_limit_on_control_requests`.
