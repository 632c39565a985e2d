# The Python client could not be imported after the main thread had returned

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** the first `import surgepage` in a remaining thread or an `atexit` handler raised `RuntimeError`. No release has this bug.
- **Cause:** the package imported `concurrent.futures.thread`, which registers an exit handler.
- **Fix:** it only looks for that module in `sys.modules`. Without it, no executor exists.
- **Test:** `test_import_succeeds_after_the_main_thread_has_returned`.
