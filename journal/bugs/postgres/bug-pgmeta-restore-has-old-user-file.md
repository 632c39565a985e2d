# A restore had an old version of a file that changed twice

Found by a model reading the fix of [restored configuration](bug-pgfail-restore-omits-acknowledged-configuration.md).

**Symptom.** A file not named `*.conf` that changed twice within 10 minutes was restored in its first version, for up to an hour.

**Cause.** The history took one change of such a file in 10 minutes, and never caught up.

**Fix.** It takes 20, and records the current version as soon as the limit allows.

**Test.** `metadata::configuration::restore_has_the_last_of_several_versions_of_a_file`, and the unit test of `HistoryLimiter`.

**Cost.** Up to 20 times as many history objects for a file that changes all the time.

**Limit.** Such a file can still be up to 10 minutes older (`history_has_every_version_of_a_file_that_changes_every_20_seconds`). Without a limit, a log in the data directory would add 43,000 objects a day.

**Failed attempt.** Recording every version of a small file was measured on a real node, with `pg_reload_conf()` to bypass the limit. 100 versions of a
log of 29 KB added 200 objects and 3.9 MB. At one version in 2 s, the default retention would hold 605,000 objects and 11.7 GB, which breaks the
archive's bound for a small database. The primary lists them twice after each snapshot, and every new primary reads them all.

**Rejected.** A restore that refuses an unknown version would refuse 93% of the time for a server that logs to a directory such as `pg_log`.

## Every version, in 0.3.0

The limit is gone: a restore with a wrong file is worse than space in the archive. Its main cause, server logs in `pg_log`, is
[no longer archived](bug-promotion-moves-open-log-file.md). For any other busy file, the costs of the failed attempt above apply, so the primary warns at a file's
20th change in 10 minutes and names `log/` as the place for it.

**Test.** `metadata::file_history::history_has_every_version_of_a_busy_file`. With the limit, it restores version 19 instead of 25.
