# A delayed write moved `log-start` back

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** nothing was restorable, and uploads stopped.
- **Cause:** no pass rewrote the object unless a segment expired.
- **Fix:** that of bug-backup-stale-log-start-stops-uploads.md.
- **Test:** the same.
- **Cost:** the same.
