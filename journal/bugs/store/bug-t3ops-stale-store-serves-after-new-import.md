# A store of an earlier import served the next one

- **Found by:** a model testing the operator's tools.
- **Symptom:** an import was repeated with other pages before any append. A server that kept its directory served the first import's pages.
- **Cause:** a store at `start_position` has no origin, so every log accepted its subscription.
- **Fix:** such a worker compares the log's lineage with its own. If that is another log, and either has imported pages, it is `store_diverged`.
- **Limit:** the proof is the worker's lineage file, since the manifest has no origin at that position.
- **Test:** `store_of_an_earlier_import_does_not_serve_the_next_one`.
- **Cost:** if an imported cluster loses every log disk before its first append, its page servers must be emptied too.
