# Losing the primary's data directory deleted the cluster's files and slots

Found by a model testing the failures of compute nodes.

**Symptom.** No node started, because `pg_hba.conf` named a file that was gone.

**Cause.** The agent archived the loss as the user's edit.

**Fix.** The library appends each file that PostgreSQL creates or removes to a journal, from which the agent knows the expected files. A
user file counts as deleted only if it is still absent after 250 ms and every expected file exists. A start in a damaged data directory
restores the missing user files.

**Test.** `metadata::local_damage::user_file_is_deleted_only_from_an_intact_data_directory`.

**Cost.** Saving a deletion takes 250 ms and one `stat` for each database file.
