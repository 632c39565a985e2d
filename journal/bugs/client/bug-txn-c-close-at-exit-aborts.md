# The C library aborted the process when it was called at exit

- **Found by:** a model testing the clients on real processes.
- **Symptom:** `surgepage_close_writer` in an `atexit` handler ended with SIGABRT, and its submitted batches were not saved.
- **Cause:** `exit` destroys the thread's thread-locals before it runs handlers. Tokio, the transport and the last error all used some.
- **Fix:** Every call with I/O goes through `run_protected`, which uses a temporary thread once the caller's thread-locals are gone. It also defers
  `pthread_cancel`, whose unwinding would abort too. The last error has no destructor of its own.
- **Test:** `c/test_calls.c` makes every call under a 1 ms signal: in `main`, in a cancelled thread, in a thread's destructor and at the exit.
- **Cost:** Two calls of `pthread_setcancelstate` in each call.
