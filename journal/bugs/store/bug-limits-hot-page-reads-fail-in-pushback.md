# Reads of one hot page made most reads fail during its pushback

- **Found by:** a model testing real processes.
- **Symptom:** with half of the records and 30% of the reads on one page, 82 to 91% of all reads failed, also those of cold pages.
- **Cause:** three causes. Reads that waited for the chain filled their connection's window, so the others were refused. They then filled the client's overload window too. And pushback bounded the chain's nominal redo, although its replay waits for the disk once for each run, and took up to ten times as long.
- **Fix:** such reads leave the worker's window, and their replies are refused if the socket is full. A round gives up its slot in the client after 150 ms. Once a chain throttles writers, its redo is divided by the measured speed of urgent replay.
- **Test:** `reads_that_wait_for_a_hot_page_do_not_hold_up_another_page`, `reads_that_wait_for_a_hot_page_do_not_hold_up_other_reads`, `slow_replay_lengthens_only_a_wait_that_throttles_writers`.
- **Cost:** a client can have more slow reads in flight than its window.
- **Wrong guesses:** the worker's window alone left 30 to 90% failing on a busy machine. With the client's too, the 30% on the hot page still timed out. Scaling only the redo above 100 ms oscillated, because below that there was no limit, and the writers' backlog entered the log at once.
