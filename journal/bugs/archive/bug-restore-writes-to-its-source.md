# A restore wrote to its source's archive

- **Found by:** a model reading the code.
- **Symptom:** `restore` and `archive range` of a PostgreSQL cluster rewrote a damaged first copy of a metadata object. Beside a running primary, that could bring back a deleted one.
- **Cause:** the loader of metadata repairs whatever it finds damaged, and did not know its caller.
- **Fix:** `Archive::open_read_only` returns a handle whose backend refuses every write and deletion. `restore`, `export`, `archive range` and `archive position` use it.
  A flag on the loader would have covered only this one write.
- **Test:** `restore_leaves_a_damaged_copy_in_its_source_unchanged` and `read_only_archive_is_restored_and_refuses_every_change`.
- **Cost:** the damaged copy stays until a compute node loads it.
