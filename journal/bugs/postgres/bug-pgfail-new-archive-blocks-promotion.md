# A running read node could not be promoted after `archive create`

Found by a model testing the failures of compute nodes.

**Symptom.** `promote` failed, because the snapshot belonged to another archive.

**Cause.** A node read with the archive id from its start.

**Fix.** A node checks the archive's identity each second and before a takeover, and opens a replaced archive again.

**Test.** `metadata::new_archive::running_nodes_fill_and_use_the_replacement_of_a_lost_archive`.

**Cost.** One archive read a second on each node. A takeover just after `archive create` waits until a log replica has opened the new
archive.
