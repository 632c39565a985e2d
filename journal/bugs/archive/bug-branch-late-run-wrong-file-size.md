# A run built from part of another gave a wrong file size

Found by a model testing the archive's reader on real processes.

**Symptom.** `get_file_size` returned 0 for a sparse file whose block 60 was readable.

**Cause.** A run records a file's block only if it exceeds the run's earlier ones. A build dropped the start of an input, and with it the entry that had hidden the later ones.

**Fix.** A build uses no run that starts before its range. An input that starts inside the range is safe even if it overlaps another, because the other has the dropped part.

**Test.** `long_lived_reader::run_that_starts_inside_another_has_its_own_file_sizes`.
