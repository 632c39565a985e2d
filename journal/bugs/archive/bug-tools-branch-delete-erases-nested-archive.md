# `branch delete` erased an archive under `URL/staging`

Found by a model testing branches and restores on real processes.

**Symptom.** A restore of the branch, at a URL inside the branch's, lost every object.

**Cause.** The deletion removed all descendants of its directories, whoever had written them.

**Fix.** It reads each object's header. It keeps files that are no archive objects, and another archive's objects below that archive's `identity`.

**Test.** `branch_faults::deletion_keeps_nested_archives_and_other_files`.

**Cost.** One small read for each object. An object whose header is destroyed stays.
