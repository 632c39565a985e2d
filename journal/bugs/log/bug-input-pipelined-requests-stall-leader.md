# Pipelined control requests stalled the leader

- **Found by:** a model testing input and configuration.
- **Symptom:** four readers delayed appends by over 1 s and caused an election. A flood of lease renewals filled the log.
- **Cause:** a connection yielded only after appends, and requests that need a commit had no limit of their own.
- **Fix:** a connection yields after each control request, and ends when it was reset. Lease requests are paced, and readers hold at most a
  sixteenth of the replies that await a commit.
- **Test:** `connections_with_pipelined_requests_take_turns` and `lease_renewals_are_paced`.
- **Cost:** at most 5,000 lease requests a second.
