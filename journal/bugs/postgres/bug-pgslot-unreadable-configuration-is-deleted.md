# An unreadable `postgresql.conf` was deleted from the cluster

Found by a model testing replication slots.

**Symptom.** The next primary ran with default settings.

**Cause.** A denied read counted as an absent file.

**Fix.** An unreadable file or directory keeps its last saved version, as do the three main configuration files if they are deleted. A start
fails on an unreadable `postgresql.conf`.

**Test.** `metadata::local_damage::unreadable_files_keep_their_last_saved_version`.

**Cost.** None.
