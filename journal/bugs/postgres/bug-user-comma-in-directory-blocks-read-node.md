# A read node never started in a directory with a comma

- **Found by:** a model that tried unusual directory names.
- **Symptom:** the start timed out waiting for the WAL receiver.
- **Cause:** libpq splits `host` at commas, also inside quotes.
- **Fix:** the receiver connects to `/proc/self/cwd`, so no path is quoted at all.
- **Rejected:** a refusal of commas, since a primary there works through TCP.
- **Test:** `read_node_starts_in_the_root_of_a_new_volume_whose_path_has_a_comma`.
- **Cost:** none.
