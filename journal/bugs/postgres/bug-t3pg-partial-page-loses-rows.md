# A partial page at a file's end lost committed rows

**Found by** a model testing compute nodes.

**Symptom.** The source's disk had once been full, and a table ended with half a page. Read nodes, and a primary after a crash, lacked the rows in that block.

**Cause.** A write extended the overlay file only if it began at or past the file's length. Redo discarded the page and left the length, so PostgreSQL ignored the block.

**Fix.** A write extends the file if it ends past the length. That also covers existing snapshots.

**Test.** `import_source::rows_survive_in_the_block_of_a_partial_page`.

**Cost.** None.
