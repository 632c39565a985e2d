# Old file sizes starve the shared scan of unindexed log

- **Found by** a model tester, in the [shared scan](../../design/archive/shared-log-scan.md), before any release had it.
- **Symptom.** With 240 MiB of unindexed log and two threads that call `get_file_size` at old positions, an old page took 7 to 8 s. It took 0.2 s alone, and 1 s before the shared scan.
- **Cause.** A size's search queues up to 64 groups on the download permits, which are granted in order. The scan asks for one step at a time, so each step waited for a whole search.
- **Fix.** A scan that exceeds the cache has permits of its own.
- **Cost.** Beside such searches, `segments_in_flight` more segments of memory.
- **Test.** None in the repository. The tester's script compares times.
