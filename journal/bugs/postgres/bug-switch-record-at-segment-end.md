# A switch record that filled its segment crashed the primary

Seen once on stock 18.6, as `xlog write request ... is past end of log`.

**Cause.** After a switch record, `XLogInsertRecord` adds a page header to the record's end if start and end are on different pages. That also holds for a record that takes exactly the
last 24 bytes of a segment, and the result is then 40 bytes past the end of the WAL. A transaction without an id passes it to the WAL writer at its commit. That process panics unless it has
already initialized the next segment's first page. The source of 18.7 has the same computation.

**Reproduction.** Logical messages pad a segment until 24 bytes remain, and `pg_switch_wal()` follows.

| Server | `wal_buffers` | Result |
|---|---|---|
| Stock 18.6, segments of 1 MiB | 64 kB | A panic in 3 of 3 switches |
| The same | 16 MB | Only `request to flush past end of generated WAL`, in 3 of 3 |
| A compute primary of 0.2.0 | 64 kB | A panic |

The first version of the test had the default 16 MB, and passed without the fix.

**Fix.** Before a commit, the library moves `XactLastRecEnd` back to the page's start if it is at the end of a page header, where no record can end.

**Test.** `wal_switch::primary_survives_a_switch_record_that_ends_its_segment`.

**Limit.** A streamed primary runs without the library.
