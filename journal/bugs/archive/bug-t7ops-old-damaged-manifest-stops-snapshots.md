# One damaged, superseded manifest stopped snapshots, retention and exports

- **Found by:** a model testing the operator's tools.
- **Symptom:** after a bit flip in the oldest of 8 manifests, no page server wrote another snapshot, retention deleted nothing, and `export` and `archive range` failed.
- **Cause:** `select_snapshots` read 64 manifests at once, and failed if any read did. A page server needs that call before it writes, so nothing displaced the manifest.
- **Fix:** a read counts only if the manifest may hold a shard that no later one has. If such a manifest is damaged:
  - snapshots and `archive range` treat it as absent;
  - a reconstruction uses an older verified snapshot, and otherwise fails with the manifest's name;
  - retention deletes nothing until it is superseded.
- **The same mistake elsewhere:** a damaged `import-complete` kept the archive from opening, although only its existence matters. A damaged `object-index/head` stopped
  `put_object` and `restore`. A damaged segment failed a read although another uploader's segment held its records, or although a snapshot at the log's end needed none of them.
  `ages`, `log-start`, `delays/`, the log sorted by shard, older owners and PostgreSQL's snapshots were already tolerated.
- **Unchanged:** a damaged pin stops retention until its holder sets it again, since its position is unknown. For an I/O error on a manifest, see
  bug-unreadable-manifest-stops-snapshots.md.
- **Test:** `damaged_objects.rs` in the archive's tests, and `damaged_head_of_the_object_index_stops_no_write_or_restore`.
- **Cost:** one more listing in the check of an export's or restore's position.
