# A writer that was idle for 10 s passed its write cap

- **Found by:** a model testing the clients.
- **Symptom:** Four writers that each appended 1 MB every 13 s saved 16 MB in a minute, under a cap that allows 4 MB.
- **Cause:** The leader forgets an idle session, and held only the appends of sessions that it knew. A new leader knows none.
- **Fix:** The leader activates a capped session before it routes its append.
- **Test:** `write_cap_holds_a_session_that_was_idle`.
- **Cost:** While a write cap exists, one lookup of the client's name for each append of an inactive session.
