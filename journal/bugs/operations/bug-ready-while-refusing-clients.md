# An upgraded page server was ready while it refused every client

- **Found by:** a model testing the page servers' fixes.
- **Symptom:** `/readyz/node` answered 200 during the comparison of a store of 0.1.0, so a rolling upgrade that waited for it failed all reads for 27 s.
- **Cause:** only the listener knew of the comparison.
- **Fix:** the server reports the problem `store_unverified` until every store is confirmed, which fails its readiness.
- **Limit:** the leader still counts its workers as serving.
- **Test:** `server_is_not_ready_until_its_migrated_store_is_confirmed`.
- **Cost:** none.
