# `append` exited with 1 after it had saved its batch

- **Found by:** a model that sent its output to a full disk.
- **Symptom:** a script that retries would save the batch twice. An invalid `--batch` file gave 1 instead of 2.
- **Cause:** the result of printing was the command's result, and the log's `invalid` was no usage error.
- **Fix:** once the batch is saved, the status is 0, and standard error gets the position if the output fails. `invalid` gives 2.
- **Test:** `exit_status_tells_whether_an_append_is_saved_whatever_the_output_is`.
- **Cost:** none.
