# The speed of the archive's index

## Problem

[The index](page-index.md) cost 14 CPU seconds for each GB of log at levels 0 and 1, and grew by about 30 MB/s, less than the normal load. One server built each level.
A profile had 27% in page faults, 16% in copies, and 15% in compression whose result was discarded.

## Truncations

A run with up to 1,024 truncations has them in its root, in the format of 0.3.0. More go to blocks under a second directory, and the root starts with an invalid count.
0.3.0 takes such a run for damaged: it reads the segments, and its scrub or merge deletes the run, which is built again. A new name would have hidden every new run from it.

The key of a truncation is the smallest aligned range of file ids that holds its files, so a lookup reads one key for each length of range in the run.
A range of up to four files, which is every `CREATE` or `DROP` of a PostgreSQL relation, gets an entry for each file. Those sort as the files' sizes do, so a merge's lookups are sequential.
