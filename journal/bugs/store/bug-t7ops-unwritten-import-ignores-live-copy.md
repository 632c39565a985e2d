# In a cluster without appends, an empty page server never asked the live copy

- **Found by:** a model testing the operator's tools.
- **Symptom:** after an import or restore, a server that lost its disk reported `rebuild_failing` for as long as the archive was unreachable or lacked a pack,
  although the other copy served every page. A lease at the start of an untrimmed log did the same.
- **Cause:** while the horizon is at the log's start, a worker takes the cluster for new, and used only the archive.
- **Fix:** after a failure of the archive, it asks the peers first. The shards that no peer provides come from the archive without a wait for
  `rereplication_timeout`, since a peer of a new cluster may never have started.
- **Test:** `server_of_a_new_cluster_copies_from_its_peer_if_the_archive_fails`.
- **Cost:** none. The first attempt still uses the archive, so one that stops answering during that load delays the copy by up to 5 minutes.
