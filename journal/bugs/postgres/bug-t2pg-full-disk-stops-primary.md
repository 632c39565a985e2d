# Dropping a slot on a full disk stopped the primary

- **Found by:** a model testing the PostgreSQL fixes.
- **Symptom:** The node reported that another program had removed the slot, and its exit discarded the unlogged tables.
- **Cause:** The library could not append the removal to the file journal.
- **Fix:** The agent keeps 4 MiB allocated past the last line that it has read, which holds over 100,000 lines. A disk that stays full
  beyond that, or a file system without `fallocate`, can still stop the node.
- **Test:** `metadata::local_damage::file_journal_has_allocated_space_for_removals_on_a_full_disk` checks the allocation, without filling a
  disk.
- **Cost:** 4 MiB of disk space on each node.
