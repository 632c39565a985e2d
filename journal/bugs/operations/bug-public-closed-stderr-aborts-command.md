# A command aborted if its standard error was closed

- **Found by:** a model that piped `status` into `head`.
- **Symptom:** SIGABRT instead of status 1.
- **Cause:** `eprintln!` panics if its write fails.
- **Fix:** the command line replaces that macro with one that ignores the failure, so later code cannot bring the panic back.
- **Test:** `exit_status_tells_whether_an_append_is_saved_whatever_the_output_is`.
- **Cost:** none.
