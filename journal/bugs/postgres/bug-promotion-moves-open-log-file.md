# A promotion replaced the node's open log file

Found by a model testing on real processes.

**Symptom.** With `log_directory = 'pg_log'`, the promoted node's log continued in `DIR/replaced`. Logs also went to the archive and to every new node, 144 MB each in one run.

**Cause.** Only `log/` counted as the server's logs. Any other file was the user's, and so took part in the merge.

| Option | Assessment |
|---|---|
| Exclude all of `log_directory` | It can be `.`, or hold certificates and scripts, which later nodes would then lack. |
| Ask `postgres -C` for the settings | An import has no binary, and the answer changes with each reload and `--set`. |
| Read `current_logfiles` | The postmaster deletes it at its start, and a takeover saves the user's files before that server runs. |
| Record each log's name pattern when it is opened | Chosen. |

**Fix.** Before the collector creates a file, the library adds its pattern to `surgepage.logs`, which outlasts a restart. A pattern is the path with numbers, day names and
month names replaced, and without a rotation's suffix. An import and `end-stream` derive the patterns from `current_logfiles`. A matching file is neither saved nor replaced, and a
primary drops it from a state that 0.2.0 has saved. No `*.conf` file matches.

**Tests.** `metadata::server_logs`, and the unit tests of `log_patterns.rs`.

**Limit.** An import takes logs for the user's files if they have an earlier `log_filename`, or if an absolute `log_directory` names the original of a copied directory.
