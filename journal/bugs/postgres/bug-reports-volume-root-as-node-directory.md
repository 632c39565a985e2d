# A compute node refused the root of a new volume

- **Found by:** a model that mounted a new ext4 volume at `--dir`.
- **Symptom:** "neither empty nor the directory of a compute node".
- **Cause:** `lost+found` counted as an entry, although storage nodes ignore it.
- **Fix:** it does not count, and the refusal names the entry that does. If another user owns the directory, the error advises a subdirectory, since the socket there must be private.
- **Test:** `read_node_starts_in_the_root_of_a_new_volume_whose_path_has_a_comma`.
- **Cost:** none.
