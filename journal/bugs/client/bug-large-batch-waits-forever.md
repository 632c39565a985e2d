# A large batch of existing pages waited forever

- **Found by:** a model testing the store.
- **Symptom:** after a change of leader, a batch over 20,000 existing files got no outcome from a cluster with a 52 MiB server.
- **Cause:** the leader counts a page as new unless the recent log has it, and forgets that log at a truncation and in a new term. A batch that really
  did not fit had no outcome either. A queued batch kept its size although a truncation had removed its pages.
- **Fix:** for up to 8 such batches at a time, the leader keeps asking one serving copy of each shard which pages it has (`find_indexed_pages`), and
  admits a resend by that measurement. If the answers show for 60 s that the batch does not fit, it closes the session and answers `fenced` with the
  sizes. The closed session keeps a delayed copy from being saved, which `invalid` would not. A queued batch is measured again when its turn comes.
- **Kept:** a persistent exclusive writer waits for memory without a limit, as under any pushback. PostgreSQL cannot split its WAL, and a fence would
  stop the primary. The smallest in-sync copy decides: a batch that only the other copy can index would stop the small one for good.
- **Test:** `new_leader_admits_a_large_batch_of_existing_pages`, `batch_that_does_not_fit_ends_its_session_after_the_timeout`,
  `session_stays_open_if_it_is_persistent_or_no_worker_answers` and `queued_batch_is_measured_again_after_a_truncation`.
- **Cost:** one method between nodes. Such a batch waits for one refusal and resend. A large batch that pushback has delayed is parsed once more.
