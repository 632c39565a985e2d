# A BRIN index missed rows after CREATE DATABASE

**Found by** a model testing compute nodes.

**Symptom.** A query found 0 of 10 rows. Standbys and incremental backups of the copy were wrong too, through the range map or the
visibility map.

**Cause.** PostgreSQL logs each copied page without the space between `pd_lower` and `pd_upper`, which holds all of such a map.

**Fix.** Those pages are retained during the statement, which logs them whole before it commits. The end of a stream archives the
stock server's BRIN indexes, and the first primary logs their maps.

**Test.** `incomplete_wal::copied_maps_and_sequences_survive_a_crash` and `stream_end::move_keeps_what_the_wal_lacks`.

**Cost.** A second image of each map page. A takeover without the stock server's files has [its own repair](bug-takeover-without-stream-end.md).
