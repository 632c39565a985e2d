# A file whose name is not UTF-8 was not saved

**Found by** a model reading the code.

**Symptom.** The next primary lacked the file, without a warning.

**Cause.** File sets have strings as keys, and the listing skipped any other path.

**Fix.** Each such byte becomes a private-use character, in file sets, log patterns and a backup's manifest.

**Test.** `metadata::server_logs::names_that_are_not_utf_8_reach_later_nodes_unless_they_are_logs`.

**Cost.** A node of 0.3.0 gives such a file the escaped name.

**Rejected.** An escape with NUL is unambiguous, but a node of 0.3.0 could not start with it.
