# An imported unlogged index lost pages

**Found by** a model testing compute nodes.

**Symptom.** Lookups failed with `unexpected zero page`.

**Cause.** Retention inferred from a page's LSN that it was unlogged. Copies of an init fork have real LSNs, and the library
rewrote those only in its own recovery.

**Fix.** Every page of a relation with an init fork is retained, in addition to the LSN rules. `SET TABLESPACE` and `CREATE
DATABASE` copy the init fork last, so a file whose creation was not logged gets the sticky bit until then.

**Test.** `unlogged_indexes::imported_unlogged_indexes_survive_evictions_and_copies`.

**Cost.** Two `stat` calls for each discarded page; not measured.
