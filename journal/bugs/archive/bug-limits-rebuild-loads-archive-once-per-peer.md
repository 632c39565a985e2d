# Wiped servers loaded the archive once for each peer

- **Found by:** a model that tested real processes.
- **Symptom:** 16 wiped servers on a stalling host made 105-141 loads, and needed 40-49 s for 32 MB of pages.
- **Cause:** a survey that timed out after 500 ms was not repeated. The loader then checked one peer, and at once loaded only that peer's shards.
- **Fix:** before a load from the archive, each peer without a result is asked again, with the call's own timeout.
- **Test:** `one_load_takes_all_lost_shards_although_their_peers_answer_after_the_survey`. The 16 servers now make 17 loads.
- **Cost:** a silent peer delays such a load by its timeout, which is 1 s for a new connection.
