# PostgreSQL's account could win the race against a root agent's check for links

Found by a model reading the fix of [a followed link](bug-pgfail-root-agent-follows-link.md).

**Symptom.** None was seen. A process of that account could replace a checked directory with a link, and root then wrote, read or gave away
files elsewhere. The client's file of moved addresses was written through a link without any check.

**Cause.** The agent used a directory that the account owns with root's rights.

**Fix.** The agent's thread and its file work use the account's file system ids and no supplementary groups (`config/src/file_access.rs`). Only the
archive, `cluster.toml`, certificates and a streamed server's control file are read as root. A start and a promotion give the account root's files in the
directory through descriptors, and skip files with a second hard link. The path to the directory may contain the account's links only if they lead to a directory that it owns.

**Test.** `metadata::root_agent`. It checks the rights, not the race.

**Cost.** A user's file that root adds while a primary runs is saved only if the account can read it. The kernel writes no core dump of a root agent
unless `fs.suid_dumpable` allows it.
