# `log force-recover` took an absent archive or page server for a lost one

Models reading the command found these, and the tests reproduced them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With the archive unmounted on the survivor too, it ended the log before records that the archive held. | A missing archive counted as lost. | It refuses without an archive. The operator states the loss with `archive create`, which now needs no leader if the log needs a forced recovery, and the survivor finds no archive either. | `archive_that_is_unmounted_on_the_survivor_is_not_taken_for_lost`, `log_recovers_without_its_lost_archive` |
| It ignored a page server's old process once a replacement answered at a new address. After a reboot of the survivor, it did not even query that process. | A failed connection counted as a lost server. A rebooted survivor serves no shard map, so the command used only `cluster.toml`. | Each address of the newest known map that `cluster.toml` has replaced must answer, and is compared with the log, unless `--old-page-servers-are-stopped` is given. | `log_recovers_with_a_replaced_page_server_at_a_new_address`, `old_page_server_is_not_taken_for_lost_after_a_reboot_of_the_survivor` |
| It asked to empty page servers although a snapshot between the horizon's and the newest had lost a pack. | It read only those two. | It reads every snapshot that ends after the horizon. | `operator_is_not_told_to_erase_pages_while_a_snapshot_after_the_horizon_is_damaged` |

- **Cost:** with a lost archive, `archive create` now precedes the recovery. A page server on a new machine needs one more option. A run that relies on the archive reads each
  snapshot since the horizon once more.
- **Later fix:** if the survivor had rebooted and every page server was replaced, no process gave the command a shard map, so it knew no old address. The survivor now returns
  the last map in its log (`get_logged_shard_map`), and without any map the command refuses (`old_page_servers_are_not_taken_for_lost_if_all_are_replaced_after_a_reboot`).
  It also queries the servers of that map whose ids `cluster.toml` no longer has.
