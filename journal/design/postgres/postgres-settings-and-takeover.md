# Settings, backups, takeover and minor versions

An outside test found backups that were wrong, settings that were ignored, and commands that fenced first and failed later.

## Backups from read nodes

A standby's backup ends at `minRecoveryPoint`, which advances when a page is written. A read node fetches pages that it never wrote,
so its backup held pages newer than its WAL. Advancing the point for each skipped record would cost a control file write per record,
so the backup's own process advances it after each fetch.

PostgreSQL refuses a standby's backup under `full_page_writes = off`, our default, for fear of torn pages. Fetched pages are whole,
so the library sets the flag in the replayed checkpoint. The default `max_worker_processes = 10` kept backups from starting as
standbys, because the backup's `postgresql.conf` had 8. It was removed.

## Settings

Command line values override the files silently. Checking the `ALTER SYSTEM` statement, as before, misses reloads and compares
unparsed text, so it refused `fsync = true`. Check hooks see parsed values from every source.

Refusing every overridden value at start would stop nearly every import, for `port` or `listen_addresses`. So a value that promises
the user something (`archive_mode`) is an error, and one that describes the old server is a warning.

## Takeover

Listing the reasons for which a promotion can fail would miss some, so the node replays the log before it fences. Stock PostgreSQL
ends pauses and delays only once a promotion is irreversible; the library ends them earlier. A start likewise runs the postmaster up
to its first child, and downloads its WAL, before it fences.

## FILE_COPY from a streamed primary

Not supported. Positions are LSNs, so the stream cannot add the pages to the log, and the copy's pages belong to other shards than the
source's. Keeping the copy in the archive would depend on full-page writes and on tracking truncations outside page servers. The log
now accepts the record, and whatever would use or lose the copy refuses instead.

## Minor versions

From the source of 18.0, 18.6 and 18.7:

| Difference | Treatment |
|---|---|
| Before 18.6, clearing a visibility map bit names no page and sets no LSN | Redo derives the page, and a primary retains the map. |
| 18.0 has no `GetXLogInsertEndRecPtr` | Computed from `GetXLogInsertRecPtr`. |
| Older redo does not write a sequence's init fork | The library writes every init fork after redo. |
| 18.7 no longer sets `F_TUPLES_DELETED` | Nothing reads it. Page servers still set it, so a position's page does not change with an upgrade. |

## Certificates

OpenSSL would match libpq exactly, but adds a second TLS library to the build. webpki still verifies ordinary chains, and a short
path check covers version 1, CA-marked and common-name certificates. It refuses name constraints by name instead of applying them. [That is superseded](stream-certificates.md).
