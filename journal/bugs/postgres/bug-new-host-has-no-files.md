# Nothing created `hosts/HOST` for an added page server or a moved replica

- **Found by:** a model reading the manual.
- **Symptom:** the documented `rsync` of `deploy/hosts/HOST/` had no source for a new machine.
- **Cause:** only `init` linked each host's files.
- **Fix:** `certificates create` links them for every node, if the directory has the layout of `init`. Without TLS, a host needs only `cluster.toml`.
- **Test:** `certificates_create_links_the_files_of_added_and_moved_nodes`.
- **Cost:** none. A moved node's former host keeps its links.

The same reading found that `restore --target` replaces the target's `shard_count`, although its help named only `start_position`. A restore copies shard by shard,
so it needs the source's count, and `init` chooses one by the cluster's size. The behavior is unchanged, and the help and the manual now name every key.
