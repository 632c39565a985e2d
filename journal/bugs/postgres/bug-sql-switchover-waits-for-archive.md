# A switchover waited for a silent archive

**Found by** a model testing the fixes of 0.4.0.

**Symptom.** Writes stopped for `--failover-after`, although there was no unlogged table. No release had this.

**Cause.** The primary kept its session until it had archived its shutdown.

**Fix.** Without unlogged relations, it closes the session once the archive has not answered for 3 s.

**Test.** `silent_archive::switchover_without_unlogged_tables_needs_no_archive`.

**Cost.** Such a switchover still stops writes for 3 s more, and does not lower raised settings.

**Rejected.** A timeout for the whole snapshot, which a slow but working archive would exceed.
