# `export` failed for a high block number

- **Found by:** a model testing unusual inputs.
- **Symptom:** a page at block 2^31 - 1 or above failed the export on ext4 with "File too large". On any file system, `import` refused a file with
  block 2^32 - 1.
- **Cause:** one file held all 32 TiB of a file id.
- **Fix:** each further 2^30 blocks go to `ID.part1` to `ID.part3`. `import` still reads a longer file of an earlier release, and refuses files that
  overlap.
- **Failed attempt:** with the names `ID.1` to `ID.3`, `import` would have taken PostgreSQL's 1 GiB segments for such files.
- **Test:** `highest_blocks_are_exported_and_imported`.
- **Cost:** a program that reads blocks from 2^30 on in an export must open those files, and earlier releases refuse to import them. An interrupted
  export of an earlier release with such blocks may need a new directory.
