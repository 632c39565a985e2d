# A replaced page server published a snapshot of lost records

- **Found by:** a model testing the operator's tools.
- **Symptom:** a page server was paused while its snapshot waited for the archived log, and was replaced in a forced recovery. It continued after the new epoch's log had passed
  the snapshot's end, and published it. In an export and after a rebuild, 23 of 40 pages had a lost record and lacked two saved ones.
- **Cause:** the server compared only positions with the archived log, and a new epoch reuses them.
- **Fix:** a snapshot notes its worker's epoch first. Once the archive has its end, the leader must confirm that epoch, or the snapshot is discarded. A later publication is safe,
  because a forced recovery never drops archived log. The request exists in every release, which `get_lineage` does not for a node's credential.
- **The same mistake elsewhere:** a page's reconstruction had this check already, and the log sorted by shard is computed from the archive alone.
- **Test:** `paused_page_server_publishes_no_snapshot_of_an_ended_epoch`.
- **Cost:** one request to the leader for each snapshot. A snapshot that spans a forced recovery is taken again.
- **Remaining:** a process of an earlier release has no such check, and a manifest names no epoch.
