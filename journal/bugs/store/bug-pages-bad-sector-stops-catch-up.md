# One unreadable sector stopped a restarted copy for good

- **Found by:** a model testing real processes.
- **Symptom:** under `no_archive`, a copy that was further behind than `history` stopped 3 MB into its backlog, and every repair failed with `too_old`.
- **Cause:** the suspended task counted as urgent work, so indexing waited for it. The repair asked for the received position, which the peer no longer had. The lag bound closed the same cycle for a cold page.
- **Fix:** replay [suspends the page](../../design/store/suspended-pages.md), which then counts as neither urgent work nor apply lag. The copy catches up, and is repaired at a position that the peer retains.
- **Test:** `damaged_pages_hold_up_neither_ingest_nor_the_applied_position_and_keep_their_records`, and the simulator's bad sectors and wrong bytes.
- **Cost:** the applied position no longer covers unreadable pages. `page_replay_suspended` reports them.
