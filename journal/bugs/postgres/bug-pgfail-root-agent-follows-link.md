# A root agent wrote through a link that PostgreSQL's account made

Found by a model testing the failures of compute nodes.

**Symptom.** Root created the target of a dangling `pg_ident.conf`. A link at `DIR/data` would have given away another directory's files.

**Cause.** The agent followed links in a directory that PostgreSQL's account owns.

**Fix.** A start refuses a link directly in `DIR`. The agent creates its own files exclusively, and refuses a link in the directories that
it writes to or lists. The check of a parent directory is not atomic with its use, so a process that swaps one at that moment is not
stopped.

**Test.** `metadata::local_damage::start_follows_no_link_in_the_node_directory`.

**Cost.** A few `lstat` calls for each written file.

The race is [closed](bug-pgmeta-root-agent-link-race.md) since.
