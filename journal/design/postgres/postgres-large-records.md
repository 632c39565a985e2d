# WAL records above the batch size

**Problem.** A batch holds whole records and has at most 20 MiB, but a WAL record can have 1,020 MiB. Any SQL user could stop a
primary with `pg_logical_emit_message`, and the same record would stop a stream for good. Ordinary work writes such records too: a
commit with many invalidations, or, with `wal_level = logical` and `REPLICA IDENTITY FULL`, an update of a row with a large value.
The last kind changes pages. It names them at its start, but must take effect only at its end, and batches are split without state.

| Option | Verdict |
|---|---|
| Refuse the statement | No hook sees a record's size before the critical section, and a stock primary has no library. |
| Batches of 1 GB | Segments have 32 MiB, and every queue's bound would grow. |
| Parts that page servers ignore | The first plan. It is right for messages, and gives wrong pages for the update. |
| Apply the page changes with the first part | If the writer then fails, pages hold a transaction id that recovery never sees and will reuse. |
| State in the splitter | A subscription starts at any batch, so it would have to read back up to 1 GB. |
| The last part carries the page changes | Chosen. |

A batch's length is fixed by its LSNs, so there is no room to add anything. But 16 bytes of each continuation page's header follow
from the previous page. The last part has 20 MiB, which frees 40 KB, and an update needs two page images at most. Readers of raw WAL
restore the headers. Ordinary batches pay nothing, because a part is recognized only after the usual split has failed at offset 0.

A list of dropped relations has no such bound. With file numbers as differences and zstd, 30,000 consecutive ones fit. Any that do
not fit are omitted, which costs space as a crash does in stock PostgreSQL. Creating a relation already truncated its file number,
and now does so for an unlogged one too.

A log can now end inside a record. PostgreSQL handles that itself, with an overwrite record at the next page. Three other things
had assumed small records: a read node stopped receiving 256 MB ahead of its replay, which would have blocked it for good; the
primary read an incomplete record again at every segment; and a stream must not confirm a part, or the primary could remove the
start of a record that a restarted stream needs.
