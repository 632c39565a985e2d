# A moment of wrong bytes from the disk destroyed intact pages

- **Found by:** a model listing the proof behind each deletion.
- **Symptom:** reads that returned zeros without an error made replay store damage markers. The pages stayed `corrupt` after the disk had recovered, and were lost if no
  other copy, archive or whole log had them. No page was wrong.
- **Cause:** a marker frees the page's image and records, and its proof was three loads in a row, which take under a millisecond.
- **Fix:** a mismatch suspends the page's replay and asks for a repair, as a read error does. Markers follow only once mismatches have lasted for 30 s.
- **Test:** `wrong_bytes_for_20_seconds_during_replay_destroy_no_page` and `lasting_damage_of_many_pages_delays_replay_only_once`.
- **Cost:** a page that nothing repairs holds the applied position back for 30 s. Meanwhile a read behind its long chain gets a retryable error instead of `corrupt`.

| Option | Verdict |
|---|---|
| Never store a marker | One page without another source would stop all writers at `max_apply_lag`, for good. |
| 30 s for each page | Suspended pages hold replay's 128 task slots, so a damaged disk would replay 4 pages a second. |
| 30 s for the store, until 10 s pass without a mismatch | Chosen. A page that fails briefly while lasting damage is being marked gets no wait. |
| A marker that keeps the old image and records | It needs a new index format, and a rule for when they may go. |

The random histories had stored 57 markers, and stored none after the fix, since their faults were brief. They now also have lasting ones, and store 36.

## The other weak proof is no loss

Replay drops a version between two others without reading the oldest again. The newest version is written from memory, so no position from there on depends on the oldest.
If the oldest is damaged, the positions between fail with `corrupt` and are repaired, exactly as if lazy replay had never written the middle one.
`dropped_middle_version_leaves_no_newer_position_dependent_on_the_older_one` shows both, and passes on the code of 0.2.0.
