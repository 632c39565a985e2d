# A kill could leave an archive directory without group write permission

- **Found by:** a model testing crashes.
- **Symptom:** after a kill between `mkdir` and `chmod`, other users of the group could not write to the directory.
- **Cause:** a directory that existed never got its mode.
- **Fix:** `mkdir` uses the mode 1750, and a write completes each directory on its path that still has that mode. A rename into place was rejected,
  because NFS lacks `RENAME_NOREPLACE`.
- **Test:** `only_a_directory_whose_creator_was_killed_gets_its_mode_later`.
- **Cost:** one `stat` for each directory of a write. Until the creator's account writes there again, other accounts cannot write to that directory.
