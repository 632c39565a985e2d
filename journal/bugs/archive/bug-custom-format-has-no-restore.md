# A cluster with a custom record format could not be restored or exported

- **Found by:** a model testing the core.
- **Symptom:** `restore` and `export` failed with `record_format "ranges" is unknown`. `log force-recover` said that nothing could rebuild the shards, although the
  archive was intact.
- **Cause:** The commands were in a binary crate, which knew only `native` and `postgres`. `force-recover` took any error of its archive check for a loss.
- **Fix:** The `surgepage` crate is also a library. An engine's `main` calls `register_record_format` and `run_command_line`, and so has every command.
  Where `force-recover` needs a format that it lacks, it says so.
- **Test:** `engine_restores_exports_and_verifies_its_archive`.
- **Cost:** None.
