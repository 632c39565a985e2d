# The old size of a sparse file scanned the whole index on every retry

Found by a model tester: a file with the blocks 0 and 1,000 was truncated to 500, and 800 MB of log for another file followed.

**Symptom.** Each `get_file_size` before `history` took a CPU second, so with a short timeout no retry succeeded.

**Cause.** If the 33 blocks below a cut were absent, the reader decoded every entry of every run since the snapshot. Sizes were not cached.

**Fix.** It searches only the runs whose highest block of that file exceeds the size known so far. In those, it reads only the blocks that can hold a stripe of the hole,
unless the hole has over 65,536 stripes (16 GiB). The result is cached, so a retry joins the running computation or gets its answer.
An index of each file's written stripes was rejected: with random writes, it would double the entries of every run.

**Test.** `size_of_a_sparse_file_reads_only_the_stripes_of_its_hole_and_only_once`.
