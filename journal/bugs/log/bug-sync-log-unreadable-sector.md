# An unreadable sector of the log was never repaired

- **Found by:** a model testing disk faults
- **Symptom:** A restarted replica never caught up, and the leader logged none of its failed reads.
- **Cause:** Only a wrong checksum started a repair. A read error also ended the scrub.
- **Fix:** After a failed read, the entries are read one by one. The unreadable one is replaced from a peer, together with the others in its
  block, or else reported by file and offset. It remains an I/O error, so recovery never takes it for a torn tail. The scrub rewrites an
  unreadable header.
- **Test:** `unreadable_blocks_are_repaired`, for the storage. Only a script covers the fetch from a peer.
- **Cost:** A block of the newest segment that holds several entries is repaired only once that segment is complete. A replica does not
  start if a block that recovery needs is unreadable.
