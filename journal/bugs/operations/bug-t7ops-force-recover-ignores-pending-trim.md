# `log force-recover` counted a log that was about to be trimmed as complete

- **Found by:** a model reading the code. No run on real processes has shown a loss.
- **Symptom:** under `no_archive`, the command could advise emptying page servers whose pages only the survivor's first segment had, although that segment was due for trimming.
- **Cause:** it checked only `trimmed`. A segment is trimmed once a later header's commit has passed it, and a restarted survivor writes such a header before the new epoch resets the trim position.
- **Fix:** a log whose trim limit is past its first segment is no source for a rebuild.
- **Test:** `log_with_a_pending_trim_is_no_source_for_a_rebuild`.
- **Cost:** the refusal can begin at 32 MiB of log, up to one segment earlier.
