# A cancelled transaction's conflict hid a later error from the close

- **Found by:** a model that read the client's code.
- **Symptom:** closing the transactions' session succeeded although a later cancelled commit had failed, or had an unknown outcome.
- **Cause:** a writer keeps only its first unreported error, and the close ignored that one if it was a conflict.
- **Fix:** the transactions' writer records no conflict.
- **Test:** `conflict_of_a_cancelled_commit_hides_no_later_error_from_the_close`.
