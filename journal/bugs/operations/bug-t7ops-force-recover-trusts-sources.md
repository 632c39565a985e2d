# `log force-recover` relied on sources that it had not checked

A model testing the operator's tools found the first two, and a model reading the command the third.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Under `no_archive`, it had the last copies of imported pages erased. | An untrimmed log counted as a source, whatever `is_imported` said. | It uses the page servers' own test of a complete log. | `operator_is_not_told_to_erase_imported_pages` |
| It had the last intact copies erased, although a pack of the archive was damaged. | It read only listings and manifests. | It reconstructs every shard first, and refuses an unverified snapshot. | `operator_is_not_told_to_erase_pages_that_the_archive_has_lost` |
| On a machine without the archive's mount, it skipped the comparison with the archive. | It took a missing archive for a lost one. | The surviving replica must miss it too. | `archive_that_only_the_command_cannot_find_is_not_taken_for_lost` |

- **Cost:** one read of the whole database from the archive in each run that names a page server to empty, unless the other servers have every shard.
- **Later:** an archive that is unmounted on the survivor too no longer counts as lost (bug-force-recover-takes-absence-for-loss.md).
