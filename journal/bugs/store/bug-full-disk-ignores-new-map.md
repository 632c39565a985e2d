# A server with a full disk followed no new shard map

- **Found by:** a model testing the core.
- **Symptom:** adding servers freed nothing, and writes stayed stopped.
- **Cause:** the map had to be stored first, and only following it would free a block.
- **Fix:** without space, the server follows the map and retries the write every second.
- **Test:** `server_without_space_for_a_new_shard_map_drops_its_moved_shards`.
- **Cost:** until the write succeeds, that server offers its older map to a forced recovery.
