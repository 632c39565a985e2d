# Wrong bytes at a start set the only copy's intact store aside

- **Found by:** a model that tested the fixes for 0.4.0 on real processes. Release 0.3.0 has it too.
- **Symptom:** a disk returned wrong bytes for a second while the only copy started under `no_archive`. Its shards were unavailable until `worker-N.corrupt` was renamed back.
- **Cause:** one failed check was final.
- **Fix:** a start takes back a store that passes its checks again, if its successor has no shard. While the rebuild finds no source, the server repeats that check, and then replaces its own process. A program that embeds the server gets `ServerError::IntactStore`.
- **Test:** `only_copy_reopens_a_store_whose_bytes_were_wrong_at_its_start`.
- **Cost:** the server's other workers restart too. A store that stays corrupt and has no source is read up to its damage every 30 s.
- **Rejected:** repeating the check for 30 s before the rename, which delays every real rebuild and fails for a longer fault. Replacing the store inside a running worker, whose queued disk requests and transfers name the old one.
- **Remaining:** a successor that has got some shards from other copies is kept, and the others wait for theirs.
