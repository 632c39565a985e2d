# A lost pin let a slot's WAL expire

Found by a model testing backups.

**Symptom.** The next primary had the slot, but not its WAL.

**Cause.** The primary wrote a pin only when its position changed. Its own deletion of chunks had a related flaw: a missing or damaged
manifest counted as one without chunks.

**Fix.** The primary writes both pins again every 10 s, or more often with a short `retention`. It deletes nothing if a listed manifest is
missing, if a known one is not listed, or if two listings differ. While a retained manifest is damaged it deletes no chunk.

**Test.** `metadata::object_retention`.

**Cost.** Two writes and a listing every 10 s. Unused chunks stay until a damaged manifest has expired.
