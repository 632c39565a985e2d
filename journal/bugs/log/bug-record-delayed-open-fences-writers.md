# A delayed `open_writer` fences the live writer

- **Found by:** a model checking a record of clients' requests.
- **Symptom:** After two leader changes, a copy of a finished request opened an exclusive session.
- **Cause:** Only one leader remembered the keys of ended sessions.
- **Fix:** The last 4,096 are replicated state.
- **Test:** `late_request_for_an_ended_session_opens_nothing_in_a_later_term`.
- **Cost:** Up to 70 KB in each snapshot.
