# An upgrade stopped the standbys of a cluster that once had a forced recovery

- **Found by:** a model testing the PostgreSQL fixes.
- **Symptom:** The upgraded primary changed its timeline, so a standby that was built after the recovery could not follow it.
- **Cause:** Every recovered epoch got its own timeline, even if an earlier release's primary had already written it on the old one.
- **Fix:** Such an epoch keeps the timeline of the newest snapshot, if a compute primary took it in that epoch.
- **Test:** `snapshot::timeline::tests::recovered_epoch_keeps_only_the_timeline_of_its_own_primary`.
- **Cost:** Consumers from before an earlier release's forced recovery are not refused, as in that release. The timeline still changes if no
  primary has published a snapshot since the recovery.
