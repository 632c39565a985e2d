# Three replicas reuse a position after one empty and one older disk

- **Found by:** a model testing the core.
- **Symptom:** A second batch was acknowledged at a saved position. With page servers running, `get_saved_position` still
  went back.
- **Cause:** [The quorum rule](bug-log-empty-plus-older-disk.md). Also, a page server that was ahead stopped only appends.
- **Fix:** The stricter quorum. Such a page server also stops `get_saved_position` and `open_writer`.
- **Test:** `empty_disk_and_older_disk_elect_no_leader`, `older_disks_give_no_position_while_a_page_server_holds_more`.
- **Cost:** Three replicas need a forced recovery if one loses its disk and another reboots before it has caught up. That
  state cannot be told from this loss. The simulator now runs that recovery, and requires that it loses nothing.
