# A new archive was not restorable while one page server was down

- **Found by:** A model testing the page store's fixes.
- **Symptom:** `archive range` printed no range, although the running server had every shard.
- **Cause:** Only a shard's first copy wrote a missing snapshot.
- **Fix:** Any other copy writes it 15 s after it has seen the new archive.
- **Test:** `new_archive_gets_snapshots_while_a_first_copy_is_down`.
- **Cost:** If the first snapshots take over 15 s, every copy writes them.
