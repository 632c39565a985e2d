# `archive create` accepted a trimmed log although no page server had its pages

- **Found by:** a model testing real processes.
- **Symptom:** the command succeeded, no shard could load, and the log was then trimmed behind the new archive. Neither archive could restore the cluster.
- **Cause:** the check for complete copies ran only with `is_imported = true`.
- **Fix:** it also runs whenever the archive starts after `start_position`. `--accept-lost-shards` is the statement that the other shards are gone.
- **Test:** `new_archive_after_a_trim_needs_a_copy_of_every_shard`.
- **Cost:** after a trim, the page servers must run during the command.
