# A lack of file descriptors counted as an unreadable block

- **Found by:** a model reading the log's recovery.
- **Symptom:** `is_media_error` accepted `EMFILE`, `ENFILE` and `ENODEV`, so a start could discard an intact log and copy it from the leader. No run showed that on a real process.
- **Cause:** it compared error kinds, and the standard library gives `EIO` the kind of every uncategorized error.
- **Fix:** it compares the error numbers with which devices and file systems report damage.
- **Test:** `lack_of_file_descriptors_is_no_media_error`.
- **Cost:** a replica that cannot open a segment file refuses to start, and names the file.
