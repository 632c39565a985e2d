# Unreadable images and a large backlog blocked their own repair

- **Found by:** a model testing real processes.
- **Symptom:** with 128 unreadable images and a backlog above the record memory, `received` stopped and at most one page was repaired.
- **Cause:** suspended tasks kept all 64 slots of eviction, so the record buffers stayed full, and repairs were installed only while they had room.
- **Fix:** replay [suspends the page](../../design/store/suspended-pages.md) and ends its task. Eviction spills its buffer. Repairs wait only for the disk.
- **Test:** `damaged_pages_hold_up_neither_ingest_nor_the_applied_position_and_keep_their_records`, and the simulator's bad sectors and wrong bytes.
- **Cost:** none measured.
- **Wrong guesses:** the first version still stopped. Eviction pauses after a pass without effect until the buffers change in size, and a task that ends in a suspension changes nothing. Now the end of any task restarts the pass.
