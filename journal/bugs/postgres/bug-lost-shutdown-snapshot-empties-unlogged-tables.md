# The loss of a shutdown's snapshot emptied unlogged tables without an error

**Found by** a model reading the fix of [a lost chunk](bug-restore-fails-on-lost-chunk.md).

**Symptom.** Both copies of the manifest that `end-stream` had written were damaged or missing. A restore at that LSN succeeded without the
unlogged rows. A `start` did the same after damage to the manifest of a compute primary's shutdown.

**Cause.** Both fell back to an older snapshot, which is right for everything that WAL describes. Only a lost chunk of the shutdown's own files was refused.

**Fix.** If the WAL ends with a shutdown checkpoint and the node or the restore has no files of it, the manifests of that checkpoint must be readable.
If none is listed, the stream's recorded end must not name one. A start also refuses if it could not use an intact manifest, as after the loss of a chunk of `pg_xact`.
A restore after a compute node's snapshot is not checked, because it never uses a compute node's shutdown files.

**Test.** In `metadata::damage`: `lost_snapshot_of_a_stream_end_fails_a_start_and_a_restore` and
`damaged_snapshot_of_a_shutdown_fails_only_a_start_of_a_primary`.

**Cost.** One listing for a start whose log ends with a shutdown checkpoint that has no files. Under that damage, a promotion replaces the `start`.

**Regression.** A model testing the fix found that after a stream, `start` and `promote` each named the other as the remedy. Both now name `end-stream`
(`refusals_after_a_damaged_stream_end_name_a_remedy_that_works`).

**Deleted manifests.** If both copies of a compute primary's last manifest were deleted, the archive was exactly as after a crash just before their upload.
The shutdown now ends by [naming that snapshot in the log](../../design/postgres/metadata-in-the-log.md), so a start uses a replica's copy or refuses
(`deleted_snapshot_of_a_shutdown_empties_no_unlogged_table`).

**Resumed streams.** Only the last end was recorded, so a restore at an earlier one could not tell that its manifest was deleted. Each end now leaves an empty
object under `stream-ends/`, and whatever replaces the last end writes that object again. So it also exists for an end of 0.2.0, and after the loss of every object that
`end-stream` wrote (`lost_snapshot_of_an_earlier_stream_end_fails_a_restore`). Refusing every restore at a shutdown without files would need no such evidence, but would
refuse after each restart of a streamed server.
