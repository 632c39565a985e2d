# A wiped server replayed the log although its peer had imported pages

- **Found by:** a model reviewing the fix of `../archive/bug-ops-no-archive-after-import.md`.
- **Symptom:** Under `no_archive`, after an import by 0.1.0 and without `is_imported`, a wiped server served imported pages as unwritten.
- **Cause:** With an untrimmed log, the loader created empty shards without asking a peer.
- **Fix:** It first asks the peers. If every missing shard has a copy that answers, and any has pages, it copies them. If a shard has no
  such copy, it still replays the log, because nothing distinguishes that from a new cluster with one server down. [A later fix](bug-unrecorded-import-silent-peer.md)
  replaced this one.
- **Test:** `empty_server_waits_for_the_pages_of_an_unrecorded_import`.
- **Cost:** One request for each shard before such a replay, and a timeout for a hung peer. A server that has begun to copy depends on its
  peer, as it does with a trimmed log: it waits if the peer stops, and inherits a damaged page.
