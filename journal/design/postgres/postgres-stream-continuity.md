# Proving that a primary continues the log

## Problem

A base backup that starts without a signal file keeps its source's system id and timeline. Its WAL is valid, so redo would apply it to
pages of another history. The stream compared the log's last segment once, at its start. Three cases passed that check:

| Case | Why |
|---|---|
| The log ends at a segment boundary, and the clone has removed that segment. | The true primary's slot releases it too, so a missing segment was accepted. Every `pg_basebackup` ends at a boundary. |
| The clone takes over the primary's address while the stream runs. | A reconnection checked only the system id, the timeline and the length. |
| The last segment holds only records without a timestamp. | A segment switch realigns two servers' positions, so their back links and CRCs can be equal. |

## Options

| Option | Verdict |
|---|---|
| Check the first new record's back link. | Two idle servers have equal links. |
| Trust a slot whose position equals the log's end. | A file system snapshot copies slots, and a backup of the clone creates one at a boundary. |
| Never confirm a segment boundary. | About one boundary in 60 of pgbench's is the end of a commit, which would wait for the next record. |
| A second slot that lags. | It needs another connection, and a user who drops only the documented slot would fill the primary's disk. |
| **Compare from the last commit, checkpoint or backup end, and move the slot back to it.** | Chosen. |

A physical slot takes each reported flush position, a lower one too, while released commits stay released. So the stream reports the
saved position and then, if that is past the record's segment, the segment's last byte. PostgreSQL keeps the WAL since its last checkpoint
anyway. A primary that shuts down waits for the exact position, so a requested reply has only that one.

The comparison runs on the connection that then streams, because two connections to one name can reach two servers.

## What it costs

A true primary that has lost the segment is refused too. That needs a dropped or invalidated slot, or a `pg_basebackup --slot` whose
periodic status fell between the backup's last segment and its stop. A backup's end has no timestamp. It counts because that slot has
already released the backup's earlier segments.

## The steps of an import

```sh
pg_basebackup --pgdata ./backup --create-slot --slot surgepage
surgepage postgres import ./backup --cluster cluster.toml
```

The source is a plain-format base backup with its WAL, from a primary or a standby, or the directory of a cleanly stopped
server. The cluster must have an archive and must never have started. The import:

1. Checks the lengths of the data files against `backup_manifest`, and replays the backup's WAL. Changed pages go to a file in
   `TMPDIR`; the backup is only read.
2. Verifies page checksums and writes the pages to the archive. Repeating an interrupted import resumes it.
3. Sets `record_format` and `start_position` in `cluster.toml`. Copy that file to every machine, then start the cluster.

The log starts at the end of the backup's WAL, so a read from before the consistent point gets `too_old`. Tablespaces become
in-place tablespaces. Configuration files and keys in the data directory go to the archive. A stopped server keeps its unlogged
tables and statistics, and is refused if it has a slot other than `surgepage`. A base backup has none of these.

## The rules of a stream

```sh
surgepage postgres stream --cluster cluster.toml --primary 'host=db1 user=replicator' --root-certificate ca.pem
surgepage get-page --cluster cluster.toml --relation base/5/16384 --fork main --block 0 --lsn 0/3000060
```

The stream confirms only saved WAL. With `synchronous_standby_names = 'surgepage'`, commits on the primary wait for it, and
pushback slows them. It uses the slot `surgepage`, reconnects after failures, and forwards the read nodes' oldest xmin.
It refuses a primary with another major version, system id or timeline.

Each of libpq's connection parameters and environment variables works or is refused by name. The differences from libpq:

- Authentication is SCRAM, MD5, a client certificate, peer or trust, and there is one host. Files in the home directory are not read.
- Off loopback it needs a root certificate, `channel_binding=require` or `sslmode=disable`.
- With a root certificate, every `sslmode` but `verify-ca` and `disable` acts as `verify-full`.

A forked clone has the same system id and timeline, so every connection first compares the server's WAL with the log, from the
segment of the last commit, checkpoint or backup end. A server whose WAL differs, or that has removed that segment, is refused.
The slot retains the segment, so `flush_lsn` stays at its end until the next such record. If you set `max_slot_wal_keep_size`,
keep it above `max_wal_size`.

To move the database to compute nodes, shut the stock primary down cleanly, stop the stream, and start a primary.
