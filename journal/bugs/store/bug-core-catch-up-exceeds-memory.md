# A smaller page server passed `memory_limit` while it caught up

- **Found by:** a model testing the core.
- **Symptom:** a server with 52 MiB indexed all 190,000 files that its larger peer had taken, and peaked at 63 MiB.
- **Cause:** a worker with nothing pending skipped the memory check, so each commit admitted another step.
- **Fix:** see bug-history-large-batch-exceeds-memory-limit.md.
- **Test:** `smaller_server_stops_catching_up_at_its_memory_limit`.
- **Cost:** the server stays out of sync until `memory_limit` is raised.
