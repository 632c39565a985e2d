# Under `no_archive`, a replaced disk served restored pages as unwritten

- **Found by:** a model testing the core.
- **Symptom:** an empty server whose peer was down for 5 s lacked all 200 restored pages.
- **Cause:** the [same empty shards](../archive/bug-ops-no-archive-after-import.md), after a failed check of the peer.
- **Fix:** that entry's.
- **Test:** that entry's, with the peer down.
- **Cost:** that entry's.
