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
