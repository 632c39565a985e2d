# `restore` copied private files to a directory that everybody could read

- **Found by:** a model that interrupted `restore` and searched `TMPDIR`.
- **Symptom:** with umask 022, the chunks of a key store of mode 0600 were readable by every account.
- **Cause:** the temporary directory had the default mode.
- **Fix:** it is created with mode 0700. The other temporary directories with a database's files are inside a node's directory, which has that mode.
- **Test:** `no_other_account_reads_the_copied_files`.
- **Cost:** none. An interrupted command still leaves the directory.
