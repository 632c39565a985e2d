# A Python daemon thread in a call crashed the exit

- **Found by:** a model testing the clients on real processes.
- **Symptom:** About half of the exits ended with SIGABRT or SIGSEGV while a daemon thread ran transactions or followed page changes.
- **Cause:** Before 3.14, CPython ends such a thread with `pthread_exit` when its bytecode requests the GIL. That unwinding aborts at a Rust frame.
- **Fix:** Every call that may run bytecode, including generators of page ids and the event loop's methods, goes through `call_function`. It blocks
  the thread for good in that case, as CPython 3.14 does.
- **Test:** `test_daemon_threads_do_not_crash_the_exit`.
- **Cost:** None measurable.
