# `archive claim` compared only the ends of two logs

- **Found by:** a model testing the log service.
- **Symptom:** a copy claimed the archive with `--accept-loss-after 30`, and saved a record up to 155. The original, whose log ended at 555, claimed it back without an option, and that record
  was lost. If the record was archived, the claim also succeeded, and then neither cluster served.
- **Cause:** a log that ended later counted as containing the old replicas' logs and the archive's. Lineages cannot tell either, since two copies elect leaders of equal terms.
- **Fix:** before it changes the owner, and again after the fence, the command compares checksums: of the archive's newest segments, and of the unarchived log of each running old replica.
  Without a quorum of those, it also compares the old directories on its host. `--accept-loss-after` ends the comparison with old logs at its position. A fenced replica refuses
  subscriptions, so `compute_log_checksum` has the optional field `is_byte_range`, with which it also reads the disk. Earlier releases ignore the field.
- **Test:** `claim_is_refused_if_a_shorter_old_log_holds_other_records`, `copy_with_the_unarchived_old_log_claims_without_accepting_a_loss`.
- **Cost:** the claim reads the unarchived log twice on each side. If an old log has unarchived records, and a replica of an earlier release gives no checksum of them, the claim needs
  the option or this release. So it does if an old replica has an unsaved, unarchived tail that the log has since replaced.
- **Same mistake elsewhere, from reading:** a replica behind a firewall reports only its end through the archive, but that claim has compared a quorum or has the option. `log force-recover`
  compares checksums with the archive after the survivor's saved position, and lineages with the page servers.
- **Remaining:** a claiming leader of an earlier release may give no checksum of an archived segment. It then finds a difference only after the claim, and neither cluster serves.
  `log force-recover` cannot tell a page server of another copy whose leader had the same term.
