# Fixed bugs

Each file has the symptom, cause, fix, test and cost of a bug. `journal/write-bug-index` writes this page.

## archive

- [Deletions in a directory archive were not synced](archive/bug-archive-deletions-not-synced.md)
- [A kill could leave an archive directory without group write permission](archive/bug-archive-directory-keeps-initial-mode.md)
- [One false 404 made an archive count as missing](archive/bug-archive-false-404-for-identity.md)
- [A segment with a very large batch was in memory twice](archive/bug-archive-large-segment-held-twice.md)
- [A load from the archive held one page's whole history in memory](archive/bug-archive-load-holds-whole-page-history.md)
- [A repair from the archive held one page's whole history in memory](archive/bug-archive-repair-holds-whole-page-history.md)
- [Retention deleted a good snapshot for a damaged one](archive/bug-archive-retention-trusts-unread-snapshot.md)
- [The archive's threads delayed reads, and the index starved](archive/bug-archive-threads-preempt-workers.md)
- [In a versioned bucket, a time mapped to the start of the log](archive/bug-assume-empty-prefixes-break-position-at-time.md)
- [A bucket's replica could not restore its newest position](archive/bug-assume-replica-lacks-pack-fails-restore.md)
- [Under root, a compute node could not read its web identity token](archive/bug-assume-root-node-cannot-read-web-identity.md)
- [Intact page servers erased the database after `archive create`](archive/bug-backup-archive-create-erases-stores.md)
- [Overlapping exports mixed two positions](archive/bug-backup-concurrent-exports-mix.md)
- [`archive create` succeeded without an archive](archive/bug-backup-create-ignores-409.md)
- [A repeated `export` succeeded without its files](archive/bug-backup-export-resume-trusts-files.md)
- [A lost pin let a slot's WAL expire](archive/bug-backup-known-j5-lost-pin.md)
- [An upgrade adopted another cluster's store of 0.1.0](archive/bug-backup-known-j8-foreign-store.md)
- [Lost replies expired the archive's history early](archive/bug-backup-lost-replies-expire-history.md)
- [Retention deleted another archive under `staging/`](archive/bug-backup-nested-archive-deleted.md)
- [`archive position` was late on S3](archive/bug-backup-position-after-time.md)
- [A resumed `restore` mixed two clusters' pages](archive/bug-backup-resume-mixes-sources.md)
- [A snapshot omitted pages after its shard moved away and back](archive/bug-backup-snapshot-skips-pages-after-move.md)
- [Expired log was taken for lost log](archive/bug-backup-stale-log-start-stops-uploads.md)
- [One 404 made retention delete the only snapshot](archive/bug-backup-transient-404-deletes-snapshot.md)
- [The pin of a lost branch on S3 could not be deleted](archive/bug-branch-delete-needs-lost-credentials.md)
- [Deleting a running branch left objects that blocked its prefix](archive/bug-branch-delete-running-leaves-objects.md)
- [A run built from part of another gave a wrong file size](archive/bug-branch-late-run-wrong-file-size.md)
- [A lost manifest made the archive unrestorable, unnoticed](archive/bug-branch-lost-manifest-unreported.md)
- [A new cluster refused a branch with "finish the upgrade"](archive/bug-branch-new-cluster-refuses-pins.md)
- [A pin kept the URL of a failed creation, or served two branches](archive/bug-branch-pin-keeps-wrong-address.md)
- [A repeated PostgreSQL `restore --at` resolved another position](archive/bug-branch-postgres-resume-moves-position.md)
- [Reads kept failing after a damaged manifest was put back](archive/bug-branch-reader-caches-damaged-manifest.md)
- [A branch failed every read after its parent's retention pass](archive/bug-branch-reads-fail-after-parent-retention.md)
- [A re-created branch served the deleted branch's writes](archive/bug-branch-recreate-serves-deleted-writes.md)
- [An interrupted restore could not be resumed although it was pinned](archive/bug-branch-resume-refuses-pinned-position.md)
- [Branch commands failed once the parent had a new archive](archive/bug-branches-commands-fail-after-new-parent-archive.md)
- [A deletion destroyed a cluster that had just been detached](archive/bug-branches-delete-destroys-concurrent-detach.md)
- [A deletion kept a damaged segment](archive/bug-branches-delete-keeps-damaged-object.md)
- [A deleted branch recorded upload delays in the next archive](archive/bug-branches-deleted-branch-writes-delays.md)
- [A lost owner was not replaced by its copy](archive/bug-branches-lost-owner-ignores-its-copy.md)
- [Retention restored the pins that 0.3.0 had released](archive/bug-branches-pin-released-by-030-returns.md)
- [A refused branch kept a restore from its target](archive/bug-branches-refused-branch-blocks-restore.md)
- [A repeated restore called an expired position ready](archive/bug-branches-repeated-restore-reports-expired-position-ready.md)
- [An obsolete load from the archive retained history until writers stopped](archive/bug-core-archive-load-stops-writers.md)
- [A false listing of `pins/` deleted WAL that recovery needed](archive/bug-core-pin-miss-loses-database.md)
- [A pass that missed a pin deleted a slot's WAL](archive/bug-core-pin-skipped-once.md)
- [A snapshot from before a new archive's log blocked its range](archive/bug-core-snapshot-before-new-archive.md)
- [A cluster with a custom record format could not be restored or exported](archive/bug-custom-format-has-no-restore.md)
- [A delayed write moved `log-start` back](archive/bug-delayed-log-start-put.md)
- [Archives of 0.1.0 and 0.1.1 could be incomplete without a trace](archive/bug-earlier-archives-cannot-be-verified.md)
- [`export` failed for a high block number](archive/bug-export-fails-for-high-blocks.md)
- [Old file sizes starve the shared scan of unindexed log](archive/bug-file-sizes-starve-log-scan.md)
- [Unmounted disks started a new cluster](archive/bug-history-known-3-unmounted-archive.md)
- [`restore` and `export` split an atomic batch](archive/bug-history-known-5-restore-inside-batch.md)
- [Every replica lacked a segment that the archive had](archive/bug-history-known-7-missing-segment.md)
- [Shards without any copy waited before their load from the archive](archive/bug-history-known-9-archive-load-behind-peer-copies.md)
- [A hot page behind index runs without images is read one block at a time](archive/bug-hot-page-without-images.md)
- [A hung directory archive filled the snapshot thread's blocking pool](archive/bug-hung-archive-fills-the-snapshot-pool.md)
- [A rebuild copied each truncation once for every shard](archive/bug-input-truncations-multiply-in-archive-rebuild.md)
- [An upload in progress blocks `archive create` for good](archive/bug-late-upload-blocks-archive-create.md)
- [`branch delete ID` skipped its checks](archive/bug-leads-branch-delete-skips-checks.md)
- [One damaged block of a source kept a restore's shard from loading](archive/bug-leads-damaged-object-blocks-shard.md)
- [One damaged object under `owners/` blocked every restore](archive/bug-leads-damaged-owner-blocks-restore.md)
- [`branch detach` cut off an intact parent before it verified the copy](archive/bug-leads-detach-keeps-damaged-copy.md)
- [A detached branch still read earlier positions from its parent](archive/bug-leads-detached-branch-keeps-its-parent.md)
- [`import` refused the export of a database without pages](archive/bug-leads-empty-export-cannot-be-imported.md)
- [A failed `restore` deleted the pin that its branch needed](archive/bug-leads-failed-restore-strands-its-branch.md)
- [A late write of `ages` admitted a pin of an expiring position](archive/bug-leads-late-ages-write-admits-pin.md)
- [One listing without a pin destroyed a branch](archive/bug-leads-lost-pin-destroys-branch.md)
- [`restore` of 0.2.0 succeeded with the state of the upgrade](archive/bug-leads-old-tools-restore-old-position.md)
- [A repeated PostgreSQL `restore` succeeded without the metadata](archive/bug-leads-postgres-restore-skips-metadata.md)
- [`restore` released its source without reading its copy back](archive/bug-leads-restore-does-not-verify-its-copy.md)
- [Two restores with one cluster id shared a pin](archive/bug-leads-restores-share-one-pin.md)
- [The scrub missed a lost segment that only a branch needed](archive/bug-leads-scrub-misses-pinned-segment.md)
- [A brief unmount made page servers ignore the index](archive/bug-leads-unmount-disables-index.md)
- [A build of the archive's index held every truncation of its range in memory](archive/bug-limits-index-merge-holds-all-truncations.md)
- [The old size of a sparse file scanned the whole index on every retry](archive/bug-limits-old-file-size-scans-whole-log.md)
- [The archive reader bounded neither replies nor requests](archive/bug-limits-paused-clients-fill-archive-reader.md)
- [Each queued archive read kept a log tail](archive/bug-limits-queued-archive-reads-pin-log-tails.md)
- [Wiped servers loaded the archive once for each peer](archive/bug-limits-rebuild-loads-archive-once-per-peer.md)
- [A rebuild decoded every truncation once for each shard](archive/bug-limits-rebuild-replays-truncations-per-shard.md)
- [A writer restarted a large batch on a link that loses packets](archive/bug-lossy-link-restarts-uploads.md)
- [A shard that had lost its first pack was rebuilt as empty](archive/bug-lost-initial-pack-reads-as-empty.md)
- [A snapshot whose manifest was lost was not taken again](archive/bug-lost-manifest-is-not-rewritten.md)
- [Replicas that had moved in an outage lost an archive that returned at another URL](archive/bug-new-archive-url-after-moves-stops-log.md)
- [A new archive was not restorable while one page server was down](archive/bug-new-archive-waits-for-dead-server.md)
- [An export that was interrupted in its first sync could not resume](archive/bug-ops-export-resume-refused.md)
- [A lease from before a new archive blocked every rebuild](archive/bug-ops-lease-blocks-rebuild-from-new-archive.md)
- [A new archive got no snapshots from workers without pages](archive/bug-ops-new-archive-never-restorable.md)
- [Under `no_archive`, a move dropped imported pages](archive/bug-ops-no-archive-after-import.md)
- [`restore` succeeded for a target that had started](archive/bug-ops-restore-into-used-target.md)
- [Old reads of small segments exceeded `memory_limit`](archive/bug-pages-old-reads-exceed-memory-limit.md)
- [A paused deletion destroyed a cluster that was detached meanwhile](archive/bug-paused-deletion-destroys-detached-cluster.md)
- [A time inside a lost segment mapped to the position before it](archive/bug-position-early-after-lost-segment.md)
- [`archive position` was early by the length of an outage](archive/bug-position-early-after-outage.md)
- [`archive position` failed for a restorable time](archive/bug-position-fails-without-segments.md)
- [`archive position` read a time with an offset as UTC](archive/bug-position-ignores-utc-offset.md)
- [Subscribers never got trimmed log from a slow archive](archive/bug-record-slow-archive-blocks-catch-up.md)
- [A restarted replica downloaded every compressed segment that it had not trimmed](archive/bug-restart-downloads-compressed-segments.md)
- [A restore omitted a named object that the store did not list](archive/bug-restore-omits-unlisted-object.md)
- [`restore` panicked on an S3 directory marker](archive/bug-restore-panics-on-directory-marker.md)
- [A restore wrote to its source's archive](archive/bug-restore-writes-to-its-source.md)
- [A PostgreSQL cluster did not start on SeaweedFS](archive/bug-s3-chunk-taken-for-log-segment.md)
- [`archive position` was up to one clock tick late for log from 0.2.0](archive/bug-second-archive-position-late-for-old-segments.md)
- [A listing of the archived log followed a fast uploader without end](archive/bug-segment-listing-never-ends.md)
- [A slow directory archive never caught up after a burst](archive/bug-slow-directory-gets-three-uploaders.md)
- [The log was trimmed behind a segment that was never durable](archive/bug-sync-archive-sync-error-trims-log.md)
- [`export` succeeded although a write had failed](archive/bug-sync-export-misses-write-error.md)
- [Each retry of a failing snapshot left its packs](archive/bug-t3ops-failing-snapshot-fills-archive.md)
- [A retried snapshot of a lost archive blocked the new one](archive/bug-t3ops-late-snapshot-blocks-new-archive.md)
- [`archive position` was early by an outage that a restart ended](archive/bug-t3ops-position-early-after-key-change.md)
- [`archive position` failed for a retained time after an idle period](archive/bug-t3ops-position-fails-after-idle-log.md)
- [`archive range` printed an oldest position inside a batch](archive/bug-t3ops-range-starts-inside-batch.md)
- [`archive position` was early by an outage if a paused follower uploaded the backlog](archive/bug-t4ops-position-early-after-paused-uploader.md)
- [One damaged segment made `archive range` print nothing](archive/bug-t4ops-range-fails-on-damaged-segment.md)
- [One damaged, superseded manifest stopped snapshots, retention and exports](archive/bug-t7ops-old-damaged-manifest-stops-snapshots.md)
- [Replicas that moved one at a time during an outage of the archive stopped the log](archive/bug-t7rec-moves-in-archive-outage.md)
- [A PostgreSQL restore wrote three objects for each commit](archive/bug-t8ops-restore-writes-objects-per-commit.md)
- [`branch delete` erased an archive under `URL/staging`](archive/bug-tools-branch-delete-erases-nested-archive.md)
- [`restore` and `export` failed while an earlier upload was in flight](archive/bug-tools-restore-fails-at-upload-gap.md)
- [The scrub never read `objects/`](archive/bug-tools-scrub-skips-postgres-metadata.md)
- [With default settings, retention deleted nothing until 1 GB of log](archive/bug-tools-small-log-never-expires.md)
- [An I/O error on a shard's newest manifest stopped its snapshots](archive/bug-unreadable-manifest-stops-snapshots.md)
- [The stock `restore` refused a custom format after it had pinned the source](archive/bug-user-stock-restore-pins-before-refusal.md)

## client

- [Invalid UTF-16 was saved as U+FFFD](client/bug-append-replaces-lone-surrogate.md)
- [The Python client could not be imported after the main thread had returned](client/bug-bindings-import-fails-after-main-thread.md)
- [A cancelled transaction's conflict hid a later error from the close](client/bug-cancelled-conflict-hides-close-error.md)
- [Python's `close` blocked for ever behind a waiting `submit`](client/bug-clients-close-blocks-behind-submit.md)
- [A repeated `close` succeeded after the first had discarded batches](client/bug-clients-close-retry-reports-success.md)
- [A pinned client subscribed to a new epoch](client/bug-clients-pinned-subscription-follows-new-epoch.md)
- [A revoked node kept the connections that others had opened](client/bug-clients-revoked-node-keeps-connections.md)
- [Cancelled reads kept a subscription on a silent replica](client/bug-clients-subscription-cancel-no-failover.md)
- [A subscription never passed a batch whose transfer took over 2 s](client/bug-clients-subscription-large-batch.md)
- [Some reads bypassed the client's limit on requests in progress](client/bug-connect-reads-bypass-client-queue-limit.md)
- [Reads failed after a worker's stall, although it had spare capacity](client/bug-deferred-reads-expire-after-a-stall.md)
- [A delayed copy of a request undid a later request](client/bug-delayed-renewal-ends-lease.md)
- [A transaction that was too large for an index was repeated forever](client/bug-fenced-transaction-repeats-forever.md)
- [`get_file_size` returned one copy's permanent error](client/bug-file-size-fails-with-one-copy.md)
- [The old log answered a position of the new log](client/bug-history-known-1-position-without-epoch.md)
- [An idle Python client accepted pages from a revoked page server](client/bug-idle-client-trusts-revoked-server.md)
- [`close` succeeded although discarded batches were aborted](client/bug-input-close-hides-aborted-batches.md)
- [A read reported a final error while the intact copy was only down](client/bug-input-corrupt-error-while-other-copy-is-down.md)
- [False replies to a resent sequence number](client/bug-input-j10-sequence-replies.md)
- [An interrupted Python subscription skipped a batch](client/bug-interrupted-subscription-skips-batch.md)
- [A conditional append was saved after it was reported as invalid](client/bug-invalid-conditional-append-is-saved.md)
- [A large batch of existing pages waited forever](client/bug-large-batch-waits-forever.md)
- [A read without a position failed as `too_old`](client/bug-latest-read-fails-as-too-old.md)
- [On an attached branch, an unreceived position gave a timeout](client/bug-leads-branch-unreceived-position-times-out.md)
- [The clients' references overstated a lease's duration](client/bug-lease-duration-overstated.md)
- [One leader change stalled a client's 4,000 writers for a minute](client/bug-limits-many-writers-reconnect-storm.md)
- [A read cap did not limit new clients](client/bug-new-client-ignores-read-cap.md)
- [A pinned client without a majority named no new history id](client/bug-pinned-client-misses-history-id.md)
- [A pinned client's calls succeeded in a new epoch](client/bug-pinned-renewal-follows-new-epoch.md)
- [A writer behind a slow uplink with a deep queue resent its batch for ever](client/bug-queued-uplink-resends-batch.md)
- [An open, idle writer did not show that its append was lost](client/bug-raft-idle-writer-never-shows-loss.md)
- [A writer whose connections the leader refused did not append through a follower](client/bug-raft-rejected-writer-never-forwards.md)
- [One `get_pages` returned pages of two logs](client/bug-read-mixes-epochs.md)
- [`read_range` after `read_batch` skipped batches](client/bug-read-range-skips-batches.md)
- [`close` succeeded although every discarded batch had failed](client/bug-record-close-hides-lost-batches.md)
- [A read without a position took up to twice the client's timeout](client/bug-record-latest-read-doubles-timeout.md)
- [A batch was saved after `OutcomeUnknown` and a read of the log](client/bug-second-batch-saved-after-outcome-unknown.md)
- [A cancelled asyncio `acquire_lease` kept its lease](client/bug-second-cancelled-lease-is-kept.md)
- [A subscription failed at once, long after a cancelled wait](client/bug-second-idle-subscription-fails-at-first-error.md)
- [A subscription to page changes continued with a gap after an error](client/bug-second-page-changes-gap-after-error.md)
- [The transaction session of Python and C did not show that its commit was lost](client/bug-second-transaction-session-hides-loss.md)
- [Threads that waited for the transaction session timed out one after the other](client/bug-second-transaction-timeouts-add-up.md)
- [A name whose first address was silent could not be reached](client/bug-silent-first-address.md)
- [A waiting `submit` overtook a refused batch](client/bug-submit-overtakes-refusal.md)
- [A subscription that every replica refused never failed](client/bug-subscribe-before-start-position.md)
- [A subscription was fenced after a leader change](client/bug-subscription-fenced-after-leader-change.md)
- [A subscription never opened while round trips took a second](client/bug-t11rec-subscription-times-out-on-long-round-trips.md)
- [A replica that was down during a claim listed former addresses](client/bug-t13log-replica-down-during-claim-misleads-clients.md)
- [An ended lease of 0.1.0 is "never granted"](client/bug-t1ops-old-lease-renewal-invalid.md)
- [After an upgrade, another batch with a saved sequence number was acknowledged](client/bug-t3rec-resend-after-upgrade-acknowledged.md)
- [`get_file_size` kept waiting for silent copies after their shard had moved](client/bug-t7rec-file-size-waits-for-silent-copy.md)
- [`get-page --position` failed because one copy lagged](client/bug-t7rec-get-page-fails-on-lagging-copy.md)
- [Clients that started together each got most of a read cap](client/bug-t7rec-new-clients-each-get-whole-read-cap.md)
- [An asyncio writer reordered its batches beyond 64 calls](client/bug-txn-asyncio-appends-reordered.md)
- [asyncio's `Writer.close` succeeded although a cancelled `append` was refused](client/bug-txn-asyncio-close-hides-refusal.md)
- [The C library aborted the process when it was called at exit](client/bug-txn-c-close-at-exit-aborts.md)
- [An interrupted commit was saved by a later, unrelated read](client/bug-txn-cancelled-commit-is-sent-by-next-call.md)
- [Python's `Client.close` deadlocked in a signal handler](client/bug-txn-client-close-in-signal-handler-deadlocks.md)
- [Draining asyncio's executor failed a commit that was then saved](client/bug-txn-executor-shutdown-fails-saved-commit.md)
- [An interrupted `subscribe_page_changes` call dropped its item](client/bug-txn-interrupted-page-changes-gap.md)
- [A waiting Python call invoked its thread's first argument](client/bug-txn-python-calls-thread-argument.md)
- [A Python daemon thread in a call crashed the exit](client/bug-txn-python-daemon-thread-crashes-exit.md)
- [A transaction's snapshot lacked a commit that was acknowledged before it began](client/bug-txn-snapshot-lacks-acknowledged-commit.md)
- [A transaction's function read pages of two epochs](client/bug-txn-transaction-reads-two-epochs.md)
- [Truncations of many cached files blocked every read of a client](client/bug-txn-truncations-block-cached-client.md)
- [A Python transaction could not write a custom format's records](client/bug-user-python-transaction-lacks-custom-records.md)

## log

- [Replicas forgot a claim at a restart](log/bug-backup-claim-unseen-in-outage.md)
- [One shared address let the old replicas keep the archive](log/bug-backup-claim-with-shared-address.md)
- [A replica queued up to 250 MB for each subscriber](log/bug-batch-expands-in-subscriber-queues.md)
- [`archive claim` compared only the ends of two logs](log/bug-claim-compares-only-log-ends.md)
- [`archive claim` dropped the unarchived log of stopped replicas](log/bug-claim-drops-log-of-stopped-replicas.md)
- [`archive claim` lost an append that the old cluster acknowledged during the claim](log/bug-claim-loses-append-after-its-check.md)
- [`archive claim` missed log of the old replicas](log/bug-claim-misses-old-log.md)
- [`archive claim` took a replica's former directory for its log](log/bug-claim-trusts-outdated-directory.md)
- [A clone of the only replica took the archive](log/bug-clone-of-only-replica-takes-archive.md)
- [A compact custom format's batch skipped the index check](log/bug-compact-batch-skips-index-check.md)
- [Sessions of crashed clients stall commits at each log segment (open)](log/bug-core-abandoned-sessions-stall-commits.md)
- [Subscribers of archived log stopped a page server that needed only untrimmed log](log/bug-core-archive-cohort-blocks-catch-up.md)
- [Under `no_archive`, `copies` fell to 1 although the log was trimmed](log/bug-core-copies-fall-after-trim.md)
- [A drain of two zones put both copies of a shard in one](log/bug-core-drain-puts-copies-in-one-zone.md)
- [A drain during a short pause of its zone's other server left the zone](log/bug-core-drain-skips-silent-zone.md)
- [A drained server could not replace a lost only copy from the whole log](log/bug-core-drained-server-cannot-replay.md)
- [A drained server with a full disk ended every lease](log/bug-core-drained-server-ends-leases.md)
- [An earlier trim limit was carried out after `copies` had fallen to 1](log/bug-core-earlier-trim-limit-outlasts-second-copy.md)
- [A restart skipped a new epoch's wait for leases](log/bug-core-epoch-gate-restart.md)
- [Lowering `copies` dropped a shard's only copy in a zone](log/bug-core-lower-copies-ignores-zones.md)
- [Under `no_archive`, a replaced disk served restored pages as unwritten](log/bug-core-no-archive-disk-replaced.md)
- [A 404 for the owner let a copy take the archive](log/bug-core-owner-not-found.md)
- [A move to an unreachable server kept a dead server's shards from being repaired](log/bug-core-pending-move-blocks-repair.md)
- [Re-replication filled the survivors' memory](log/bug-core-rereplication-stops-writers.md)
- [Three replicas reuse a position after one empty and one older disk](log/bug-core-three-replicas-empty-plus-older.md)
- [After pushback, a writer never sent its truncation](log/bug-core-truncation-after-pushback-unsent.md)
- [A delayed fence could replace its own repetition](log/bug-delayed-fence-replaces-its-repetition.md)
- [Frequent elections postponed every repair](log/bug-elections-postpone-repair.md)
- [An empty replica of a copy served during an outage of the archive](log/bug-empty-replica-of-copy-serves-in-outage.md)
- [Fenced replicas served again if the archive's new path was not mounted](log/bug-fenced-replicas-serve-with-unmounted-new-url.md)
- [A follower accepted an archive that was imported after its log had served](log/bug-follower-accepts-late-import.md)
- [A follower under `no_archive` trimmed at the word of a leader with an archive](log/bug-follower-trims-without-an-archive.md)
- [A forced recovery counted disks that its own log made stale](log/bug-forced-recovery-counts-superseded-proofs.md)
- [A forced recovery missed a page server's evidence that the tail was replaced](log/bug-forced-recovery-misses-evidence-of-replaced-tail.md)
- [Two older disks lose a saved record](log/bug-history-known-2-two-older-disks.md)
- [A truncation hung behind refused appends](log/bug-history-known-8-truncation-behind-refused-appends.md)
- [Small batches with truncations hung after 256 KiB in total](log/bug-history-truncation-reserve-exhausted.md)
- [One commit record stopped every page server](log/bug-input-commit-record-exceeds-frame-limit.md)
- [Pipelined control requests stalled the leader](log/bug-input-pipelined-requests-stall-leader.md)
- [Unread subscriptions ignored the limit on unread replies](log/bug-input-stalled-subscriptions-exceed-limit.md)
- [A rebuilt page server took itself for diverged](log/bug-lagging-replica-gives-wrong-origin.md)
- [A leader that could not read the archive reused archived positions](log/bug-leader-without-archive-reuses-archived-positions.md)
- [Damage in a log's last block passed for a torn write](log/bug-leads-damaged-last-sector-drops-records.md)
- [After a false `log recover`, the log served on although the last holder had returned](log/bug-leads-false-log-recover-keeps-serving.md)
- [With a page server down, a new archive depended on one replica's disk](log/bug-leads-new-archive-start-lost-with-replica.md)
- [Replicas obeyed `log force-recover` of 0.2.0](log/bug-leads-old-force-recover-is-obeyed.md)
- [A flipped bit is taken for a torn tail](log/bug-log-bit-flip-taken-for-torn-tail.md)
- [Five replicas lose a record with one empty and one older disk](log/bug-log-empty-plus-older-disk.md)
- [A log that restarts of 0.1.0 had filled stayed full after the upgrade](log/bug-log-filled-by-old-restarts.md)
- [A full follower never trims](log/bug-log-full-follower-never-trims.md)
- [Control entries use up a full log's reserve](log/bug-log-full-log-reserve-deadlock.md)
- [A large batch on a slow link causes endless elections](log/bug-log-large-batch-election-livelock.md)
- [A missing segment of 0.1.0 counts as trimmed](log/bug-log-missing-segment-of-first-release.md)
- [A replica moves back to an outdated disk and mark](log/bug-log-move-back-outdated-mark.md)
- [A frame names an unsaved position as saved](log/bug-log-subscription-saved-field.md)
- [Two empty disks restart the log in the same epoch](log/bug-log-two-empty-disks-same-epoch.md)
- [A start on mount points makes the real disks stale](log/bug-log-unmounted-start-overwrites-mark.md)
- [Replicas that moved at once served without a claim if the archive's new path was not mounted](log/bug-moved-replicas-serve-with-unmounted-new-url.md)
- [A client beside a follower changes its route for ever while the link to the leader is congested](log/bug-nearby-follower-keeps-route-changing.md)
- [A new archive gets no log if the only replica with its start loses its disk](log/bug-new-archive-start-lost-with-replica.md)
- [A new log leader cancelled the re-replication of a dead page server](log/bug-new-leader-cancels-rereplication.md)
- [A new leader restarted a dead exclusive writer's 8 s](log/bug-new-leader-forgets-idle-time.md)
- [Older disks reused the term of the records that they had lost](log/bug-older-disks-reuse-a-term.md)
- [Only a client's most specific cap applied](log/bug-only-most-specific-cap-applies.md)
- [The only replica could not claim the archive after an earlier move](log/bug-only-replica-cannot-claim-after-earlier-move.md)
- [The only replica was replaced while its old process lived](log/bug-only-replica-replaced-while-it-runs.md)
- [The old replicas acknowledged appends after `archive claim`](log/bug-ops-claim-does-not-fence.md)
- [A batch of many sparse pages deposed each leader](log/bug-oversized-batch-deposes-leaders.md)
- [Two returning current disks lost the election to the stopped log](log/bug-raft-current-disks-lose-to-third-replica.md)
- [Putting back the current disks did not end `saved_records_lost`](log/bug-raft-current-disks-stay-stale.md)
- [A delayed exclusive open fenced later shared writers](log/bug-raft-delayed-open-fences-shared-writer.md)
- [The remedy for `log_missing` could not begin an empty log](log/bug-raft-empty-log-after-log-missing.md)
- [A crash during `log force-recover` made every shard unavailable](log/bug-raft-force-recover-forgets-shard-map.md)
- [`log force-recover` passed its check for a log that could never own the archive](log/bug-raft-force-recover-ignores-archive-owner.md)
- [`--accept-loss-after P` lost records before P, and saved a refused batch](log/bug-raft-force-recover-loses-before-position.md)
- [A leader that might not serve kept the leadership](log/bug-raft-held-leader-never-hands-over.md)
- [The metadata copy was added to `max_log_size`](log/bug-raft-metadata-copy-exceeds-max-log-size.md)
- [An isolated disk of an ended epoch stopped all writes once another replica was wiped](log/bug-raft-old-epoch-disk-stops-writes.md)
- [A cluster's only replica could not move back to its first host](log/bug-raft-only-replica-cannot-move-back.md)
- [Disks from before the first writer ignored every report of a loss](log/bug-raft-rollback-before-first-writer.md)
- [Older disks ignored the page servers that were added after the copy](log/bug-raft-rollback-ignores-added-servers.md)
- [Older disks revived an epoch that a forced recovery had ended](log/bug-raft-rollback-revives-ended-epoch.md)
- [A replica skipped the new epoch's snapshot, and later began an epoch by itself](log/bug-raft-snapshot-of-new-epoch-ignored.md)
- [One range record of a custom format blocks each leader in turn](log/bug-range-record-blocks-leaders.md)
- [One subscriber of a hanging archive stopped page servers](log/bug-record-archive-subscriber-stalls-page-servers.md)
- [A delayed `open_writer` fences the live writer](log/bug-record-delayed-open-fences-writers.md)
- [A client that alone could not reach the leader lost or could not open its exclusive writer](log/bug-record-exclusive-open-not-forwarded.md)
- [A refused replacement cuts off a healthy replica](log/bug-record-refused-replace-takes-effect.md)
- [Two majorities after a replacement](log/bug-record-replace-replica-split-brain.md)
- [Current disks stayed stale if only the archive had shown the loss](log/bug-recovery-current-disks-stale-after-archive-evidence.md)
- [A leader whose archive showed a loss handed over](log/bug-recovery-handover-serves-lost-log.md)
- [A late replica of the stopped log stopped the current disks](log/bug-recovery-late-stopped-replica-stales-all.md)
- [Older disks ignored a writer of a later epoch](log/bug-recovery-later-epoch-writer-ignored.md)
- [The advice for a lost shard map lost appends](log/bug-recovery-lost-map-advice-loses-appends.md)
- [Refused appends filled the leader's link](log/bug-refused-appends-fill-the-leaders-link.md)
- [A renewal moved a lease behind reclaimed history](log/bug-renewal-moves-lease-behind-history.md)
- [A replaced log replica uploaded a segment of lost records after a forced recovery](log/bug-replaced-replica-uploads-lost-records.md)
- [A full `/dev/shm` stopped a log replica with a misleading error](log/bug-reports-full-dev-shm-stops-replica.md)
- [Frequent leader changes kept retention from running](log/bug-retention-starved-by-leader-changes.md)
- [A feed parent forwarded lost records to a new subscriber](log/bug-second-feed-forwards-lost-records.md)
- [A page server of an ended epoch stopped all appends](log/bug-second-old-epoch-server-stops-appends.md)
- [No page server could rebuild from a new archive that held the whole log](log/bug-second-recovery-refused-after-new-archive.md)
- [Replicas that were wiped in turn after a lost archive lost the database](log/bug-second-wiped-replicas-lose-metadata.md)
- [`subscribe_to_shards` never passed a position with over 64 MiB of entries](log/bug-shard-subscription-large-position.md)
- [Slow subscribers stopped a replica's fast subscribers while they caught up](log/bug-slow-subscribers-starve-fast-ones.md)
- [The replica that stayed never followed a claimed move](log/bug-stayed-replica-never-follows-claimed-move.md)
- [An unreadable sector of the log was never repaired](log/bug-sync-log-unreadable-sector.md)
- [A log replica could not start on a full XFS file system](log/bug-sync-replica-start-on-full-xfs.md)
- [Elections never finish with slow syncs](log/bug-sync-slow-disk-election-livelock.md)
- [A clone took the archive once one of its replicas started empty](log/bug-t10log-clone-with-empty-replica-takes-archive.md)
- [After an announced move, a majority that moved at once served without a claim](log/bug-t10log-two-moved-replicas-after-earlier-move.md)
- [Subscribers on a slow link reset each other](log/bug-t11rec-slow-subscribers-reset-each-other.md)
- [A claim by a log that was trimmed past the archive's end compared nothing](log/bug-t13log-claim-skips-trimmed-log.md)
- [Restarted page servers accepted the move of a paused only replica](log/bug-t13log-restarted-servers-accept-move-of-paused-replica.md)
- [Batches with a truncation passed memory pushback until the index was full](log/bug-t2log-exempt-batches-exhaust-memory.md)
- [Slow subscribers made a fast one fail](log/bug-t2log-slow-subscribers-fail-others.md)
- [After a leader change, full page servers never reached a saved truncation](log/bug-t2log-truncation-stuck-after-leader-change.md)
- [A log replica with a full disk exited at its upgrade](log/bug-t2log-upgrade-fails-on-full-log-disk.md)
- [A follower that had missed a trim blocked the log after a reboot](log/bug-t3core-full-follower-blocks-reboot.md)
- [Replicas that moved at once found no leader, if one had been replaced before](log/bug-t3ops-move-at-once-after-replace.md)
- [A subscription's `too_old` named a wrong oldest position](log/bug-t3rec-subscription-too-old-wrong-position.md)
- [Any change of a cap forgave the debt of every write cap](log/bug-t7rec-cap-change-resets-debt.md)
- [A writer that was idle for 10 s passed its write cap](log/bug-t7rec-idle-writer-bypasses-write-cap.md)
- [A majority that had moved at once served without a claim](log/bug-t9log-majority-moves-without-claim.md)
- [`servers drain` failed with a false diagnosis when a target restarted](log/bug-tools-drain-fails-at-target-restart.md)
- [An intact, lagging replica of 0.1.0 refused to serve after the upgrade](log/bug-tools-old-lagging-replica-misplaced.md)
- [Conditional truncations stopped every writer for seconds](log/bug-txn-conditional-truncations-stall-leader.md)
- [A transaction with over 131,072 records never got a reservation](log/bug-txn-many-records-get-no-reservation.md)
- [After a reboot of the log, a leader change fenced subscriptions that had received nothing](log/bug-txn-subscription-fenced-after-reboot.md)
- [A transaction that dropped many files failed with false conflicts](log/bug-txn-truncations-cause-false-conflicts.md)
- [Reservations ignored unchecked writes and truncations](log/bug-txn-unchecked-writes-starve-transaction.md)
- [Large batches and brief sessions took the other writers' share](log/bug-unequal-writer-shares.md)
- [A replica did not start if opening a segment failed with `EIO`](log/bug-unopenable-segment-stops-replica.md)
- [A replica did not start if its recovery needed an unreadable block](log/bug-unreadable-block-stops-replica-start.md)
- [The witness was missing together with the data's mount](log/bug-witness-on-data-mount.md)

## operations

- [Forced recovery ignores archived log after a gap](operations/bug-backup-force-recover-upload-gap.md)
- [`metrics_address` with the machine's own name listened only on loopback](operations/bug-bindings-own-name-metrics-bind-loopback.md)
- [An interrupted `certificates create` left an authority without a key](operations/bug-certificates-create-loses-key.md)
- [`certificates create` overwrote the authority's key](operations/bug-certificates-create-overwrites-key.md)
- [`append` exited with 1 after it had saved its batch](operations/bug-connect-append-exit-status.md)
- [A dead primary looked healthy](operations/bug-dead-primary-looks-healthy.md)
- [Delayed requests to single nodes undid later changes](operations/bug-delayed-operator-requests.md)
- [No forced recovery was possible if a page server's replacement had a new address](operations/bug-force-recover-ignores-new-server-address.md)
- [`log force-recover` took a prefix of the surviving log for another log](operations/bug-force-recover-names-no-obsolete-replica.md)
- [The runbook for a forced recovery lacked the steps for new machines](operations/bug-force-recover-on-new-machines-needs-claim.md)
- [`log force-recover` took an absent archive or page server for a lost one](operations/bug-force-recover-takes-absence-for-loss.md)
- [A forced recovery and an unconfirmed store of 0.1.0 waited for each other](operations/bug-force-recover-waits-for-unconfirmed-store.md)
- [An idle Python client reported healthy nodes as down](operations/bug-idle-client-status-reports-nodes-down.md)
- [`init` did not sync its systemd units](operations/bug-init-does-not-sync-units.md)
- [An expired credential kept its connections](operations/bug-input-j31-expired-credential.md)
- [A page server's credential could replicate and append](operations/bug-input-j32-page-server-credential-replicates.md)
- [A page server with another `record_format` served wrong pages](operations/bug-input-page-server-with-other-record-format.md)
- [A replica with another `record_format` led the log](operations/bug-input-replica-with-other-record-format.md)
- [Turning `enable_test_features` off stopped replay](operations/bug-input-test-features-off-stops-replay.md)
- [`inspect` called an intact store of 0.1.0 corrupt](operations/bug-inspect-calls-old-store-corrupt.md)
- [`ok-to-stop` counted a node whose disk hung](operations/bug-leads-ok-to-stop-ignores-hung-disk.md)
- [Forced recovery proceeds against a different archive](operations/bug-log-force-recover-diverged-archive.md)
- [Forced recovery moves the term back](operations/bug-log-force-recover-lost-vote.md)
- [Forced recovery asks to erase the last copies](operations/bug-log-force-recover-no-archive.md)
- [Forced recovery and `archive create` need each other](operations/bug-ops-force-recover-without-archive.md)
- [`plan` exited with 0 after a failed trial](operations/bug-plan-succeeds-after-failed-trial.md)
- [A stalled reader of standard error stopped a node](operations/bug-process-stderr-blocked.md)
- [A command aborted if its standard error was closed](operations/bug-public-closed-stderr-aborts-command.md)
- [An upgraded page server was ready while it refused every client](operations/bug-ready-while-refusing-clients.md)
- [The horizon is past the recovered log](operations/bug-record-force-recover-horizon-past-end.md)
- [Forced recovery keeps the epoch](operations/bug-record-force-recover-keeps-epoch.md)
- [The runbook lacked the remedy for a rolling restart that changes every address](operations/bug-rolling-rename-stalls.md)
- [A shutdown that waited for a lost archive never ended](operations/bug-shutdown-hangs-after-archive-create.md)
- [`ok-to-stop` counted a node that had stopped storing the log](operations/bug-sync-ok-to-stop-with-stalled-disk.md)
- [`ok-to-stop` counts a lagging follower](operations/bug-t1core-ok-to-stop-with-lagging-follower.md)
- [A rollback to 0.1.0 erases saved log](operations/bug-t1ops-rollback-erases-log.md)
- [A forced recovery named no remedy for a survivor of an earlier release](operations/bug-t3ops-force-recover-old-survivor.md)
- [Three more ways in which a copy or a move met another cluster's addresses](operations/bug-t4ops-copies-and-moves.md)
- [A copy at the former addresses of moved replicas followed its original](operations/bug-t7ops-copy-at-former-addresses.md)
- [`log force-recover` counted a log that was about to be trimmed as complete](operations/bug-t7ops-force-recover-ignores-pending-trim.md)
- [`log force-recover` relied on sources that it had not checked](operations/bug-t7ops-force-recover-trusts-sources.md)
- [`log force-recover` verified only the newest snapshots](operations/bug-t9log-force-recover-skips-snapshot-of-history.md)
- [`log force-recover` took any archive error of the survivor for a lost archive](operations/bug-t9log-force-recover-takes-any-error-for-lost-archive.md)
- [`log force-recover` had the last copies erased for a log that it had not read](operations/bug-t9log-force-recover-trusts-unread-log.md)
- [`ok-to-stop` approved a stop after which the other nodes could not communicate](operations/bug-upgrade-ok-to-stop-ignores-links.md)
- [`/readyz/node` returned 200 on a page server that was cut off and behind](operations/bug-upgrade-readyz-node-while-behind.md)
- [The units of `init` could not write a directory archive](operations/bug-upgrade-unit-blocks-directory-archive.md)
- [The documented deployment listened only on loopback on Debian](operations/bug-user-own-host-name-binds-loopback.md)
- [`certificates renew` replaced a company's credentials with untrusted ones](operations/bug-user-renew-replaces-own-authority-credentials.md)
- [Without `admin`, `log replace-replica` recommended a forced recovery](operations/bug-user-replace-replica-hides-permission-denied.md)
- [One silent name server prevented every new connection](operations/bug-user-slow-resolver-stops-all-connections.md)

## postgres

- [No compute node started on a PostgreSQL with assertions](postgres/bug-assume-assertion-build-cannot-start.md)
- [A new read node showed half of an acknowledged transaction](postgres/bug-assume-read-node-opens-without-commit.md)
- [The next primary undid an acknowledged ROLLBACK PREPARED](postgres/bug-assume-rollback-prepared-is-undone.md)
- [An archive at a new URL never got the PostgreSQL database](postgres/bug-backup-postgres-new-archive-has-no-database.md)
- [A new archive lacked the chunks of files from 64 KiB to 1 MiB](postgres/bug-backup-postgres-new-archive-lacks-chunks.md)
- [A running read node could not be promoted after `archive create`](postgres/bug-backup-postgres-promote-fails-after-create.md)
- [`archive range` failed on a new archive](postgres/bug-backup-postgres-range-fails-after-create.md)
- [A long restore of a running cluster failed](postgres/bug-backup-postgres-restore-loses-chunks.md)
- [A re-created branch got the deleted branch's settings](postgres/bug-branches-recreated-branch-inherits-deleted-settings.md)
- [A cancel during the save of a slot consumed its rows](postgres/bug-cancelled-get-changes-consumes-rows.md)
- [A commit logged a page of a relation that it had not locked](postgres/bug-commit-logs-page-without-lock.md)
- [A closed session consumed a slot's changes](postgres/bug-connect-closed-session-consumes-slot.md)
- [pg_xact_status reported a lost transaction as committed](postgres/bug-connect-lost-transaction-reported-committed.md)
- [A failover erased all commit timestamps](postgres/bug-connect-promotion-erases-commit-timestamps.md)
- [`/primary` returned 200 on a node that refused writes](postgres/bug-connect-read-only-primary-passes-check.md)
- [A committed nextval was given out again after a failover](postgres/bug-connect-sequence-value-repeats-after-failover.md)
- [A branch or a restore used the slots of its source's subscriptions](postgres/bug-copy-uses-slots-of-its-source.md)
- [WAL with a zeroed record is saved](postgres/bug-core-wal-zeros-accepted.md)
- [`CREATE DATABASE` corrupted a GIN index of over 46 MiB](postgres/bug-create-database-corrupts-gin-page.md)
- [A statement on a shortened relation file destroyed its rows](postgres/bug-cut-relation-file-is-used.md)
- [`end-stream` deleted the state of a node that then opened](postgres/bug-end-stream-deletes-stalled-state.md)
- [A start that failed after its takeover hid the configuration of a later `end-stream`](postgres/bug-failed-takeover-keeps-stale-configuration.md)
- [A primary that reached only a follower was never replaced](postgres/bug-forwarded-renewals-keep-cut-off-primary.md)
- [An idle replication slot kept every page snapshot](postgres/bug-idle-slot-keeps-page-snapshots.md)
- [An import without a manifest accepted emptied files, and a compute node's directory](postgres/bug-import-accepts-emptied-file.md)
- [An import without a manifest accepted a shortened file](postgres/bug-import-accepts-shortened-file.md)
- [An import did not check a backup whose WAL changes a relation map](postgres/bug-import-skips-check-after-map-change.md)
- [An automatic node became a second primary beside the imported server](postgres/bug-leads-auto-node-forks-streamed-source.md)
- [A promoted primary that reached only a follower was never replaced](postgres/bug-leads-promoted-primary-never-replaced.md)
- [Page servers answered "unwritten" for the pages of a FILE_COPY database](postgres/bug-leads-protocol-reads-file-copy-as-unwritten.md)
- [A restore from an archive of 0.2.0 used a snapshot of lost WAL](postgres/bug-leads-restore-uses-snapshot-of-lost-wal.md)
- [A scan across a promotion pruned rows of a user catalog table](postgres/bug-leads-scan-prunes-user-catalog-rows.md)
- [`postgres start` and `promote` gave up after 10 s without the log](postgres/bug-leads-start-ends-at-brief-outage.md)
- [A planned switchover emptied unlogged tables and lost asynchronous commits](postgres/bug-leads-switchover-loses-unlogged-and-async.md)
- [A switchover to a paused primary reported success](postgres/bug-leads-switchover-to-paused-primary.md)
- [The loss of a shutdown's snapshot emptied unlogged tables without an error](postgres/bug-lost-shutdown-snapshot-empties-unlogged-tables.md)
- [Nothing created `hosts/HOST` for an added page server or a moved replica](postgres/bug-new-host-has-no-files.md)
- [A delayed metadata snapshot of lost WAL stopped every later primary](postgres/bug-old-primary-publishes-lost-metadata.md)
- [A read node of 0.2.0 gets WAL without full-page images](postgres/bug-old-read-node-gets-wal-without-images.md)
- [`import --online` zeroed a live page under a trailing hole](postgres/bug-online-import-zeroes-last-hole.md)
- [A copy without holes turned unwritten pages into zero pages](postgres/bug-ops-import-ignores-changed-holes.md)
- [Pages imported into a started cluster read as unwritten](postgres/bug-ops-import-into-started-cluster.md)
- [A primary's batch could fit in no index, and block its `DROP`](postgres/bug-oversized-batch-blocks-primary.md)
- [An imported partial page made every base backup fail](postgres/bug-partial-page-fails-base-backups.md)
- [DROP SUBSCRIPTION on a restore dropped the slot of its source's table copy](postgres/bug-pgauto-branch-drops-sync-slot.md)
- [A returning primary filled its disk](postgres/bug-pgauto-failback-fills-disk.md)
- [A returning primary waited for the archive](postgres/bug-pgauto-failback-waits-for-archive.md)
- [No read node took over after a switch record at a segment's end](postgres/bug-pgauto-final-switch-record-blocks-promotion.md)
- [A replaced primary answered after its successor had committed](postgres/bug-pgauto-lease-wait-before-first-record.md)
- [`--failover-after 500ms` replaced a healthy, idle primary without a role](postgres/bug-pgauto-manual-primary-replaced-when-idle.md)
- [Old WAL summaries blocked a start](postgres/bug-pgauto-old-summary-blocks-start.md)
- [A new primary lost a prepared transaction, and a later one revived it](postgres/bug-pgauto-prepared-transaction-lost.md)
- [`--set unix_socket_directories` made a healthy node count as hung](postgres/bug-pgauto-socket-directory-counts-as-hang.md)
- [One client that stopped reading prevented the failover](postgres/bug-pgauto-stalled-client-blocks-failover.md)
- [A read node of a stream lacked the init fork of an unlogged bloom index](postgres/bug-pgauto-streamed-read-node-lacks-init-fork.md)
- [After one bad `ALTER SYSTEM`, reloaded edits were not saved](postgres/bug-pgfail-bad-alter-system-drops-later-edits.md)
- [A failed `pg_logical_slot_get_changes` consumed its rows](postgres/bug-pgfail-failed-get-changes-consumes-rows.md)
- [A new primary fenced the old one, opened and exited](postgres/bug-pgfail-known-13-old-slru-chunk.md)
- [The stream refused the true primary after the documented import](postgres/bug-pgfail-known-28-stream-refuses-true-primary.md)
- [A lost archive lost the PostgreSQL database](postgres/bug-pgfail-lost-archive-loses-database.md)
- [A running read node could not be promoted after `archive create`](postgres/bug-pgfail-new-archive-blocks-promotion.md)
- [An archive at a new URL never got the PostgreSQL database](postgres/bug-pgfail-new-archive-has-no-database.md)
- [A new archive lacked the chunks of files from 64 KiB to 1 MiB](postgres/bug-pgfail-new-archive-lacks-user-file-chunk.md)
- [A promotion fenced the primary and then crashed](postgres/bug-pgfail-promotion-at-wal-page-end.md)
- [Losing the primary's data directory deleted the cluster's files and slots](postgres/bug-pgfail-removed-directory-deletes-cluster-files.md)
- [A renamed file above 1 MiB was lost under both names](postgres/bug-pgfail-renamed-large-file-lost.md)
- [A replaced primary returned stale large objects](postgres/bug-pgfail-replaced-primary-reads-large-object.md)
- [A restore had a commit, but not the `ALTER SYSTEM` before it](postgres/bug-pgfail-restore-omits-acknowledged-configuration.md)
- [A root agent wrote through a link that PostgreSQL's account made](postgres/bug-pgfail-root-agent-follows-link.md)
- [One SIGTERM during a start erased unlogged tables](postgres/bug-pgfail-sigterm-during-start-loses-unlogged.md)
- [A relation file that vanished locally was lost for every later node](postgres/bug-pgfail-snapshot-omits-removed-file.md)
- [A `log_directory` that cannot be created passed both checks](postgres/bug-pgfail-unstartable-setting-passes-checks.md)
- [`ALTER SYSTEM` failed on a read node whose promotion had failed](postgres/bug-pgmeta-alter-system-after-failed-promotion.md)
- [`ALTER SYSTEM` could not switch to a new certificate and key](postgres/bug-pgmeta-alter-system-certificate-pair.md)
- [A prepared transaction whose file failed its CRC was dropped](postgres/bug-pgmeta-damaged-prepared-transaction.md)
- [A start that failed after its registration changed the next one](postgres/bug-pgmeta-failed-start-changes-next-start.md)
- [No primary started after a forced recovery and the loss of the archive](postgres/bug-pgmeta-forced-recovery-and-lost-archive.md)
- [Only the archive had an import's metadata](postgres/bug-pgmeta-import-metadata-only-in-archive.md)
- [An import without a manifest accepted a source that lacked whole relations](postgres/bug-pgmeta-import-misses-absent-relation.md)
- [A snapshot could keep the length of a truncated segment](postgres/bug-pgmeta-listing-races-truncation.md)
- [A new primary's local copy lacked the WAL of its slots](postgres/bug-pgmeta-new-primary-lacks-slot-wal.md)
- [`restore` refused the newest position of `archive range`](postgres/bug-pgmeta-range-ends-inside-record.md)
- [A read node exited after a long pause](postgres/bug-pgmeta-read-node-exits-after-long-pause.md)
- [A restore had an old version of a file that changed twice](postgres/bug-pgmeta-restore-has-old-user-file.md)
- [Retention deleted the files of a stock server's shutdown](postgres/bug-pgmeta-retention-deletes-stock-shutdown.md)
- [PostgreSQL's account could win the race against a root agent's check for links](postgres/bug-pgmeta-root-agent-link-race.md)
- [A start failed on the previous server's socket lock](postgres/bug-pgmeta-stale-socket-lock.md)
- [A primary published the length of a relation's file that another program had truncated](postgres/bug-pgmeta-truncated-relation-file.md)
- [A streamed FILE_COPY database read as unwritten](postgres/bug-pgmove-file-copy-reads-as-unwritten.md)
- [An import accepted a backup that failed its manifest](postgres/bug-pgmove-import-ignores-manifest-checksums.md)
- [An import omitted the tablespaces of tablespace_map](postgres/bug-pgmove-import-ignores-tablespace-map.md)
- [An import did not notice that its source ran](postgres/bug-pgmove-import-of-restarted-server.md)
- [An import after pg_upgrade served the old server's rows](postgres/bug-pgmove-import-old-tablespace-version.md)
- [An import refused WAL for a dropped table](postgres/bug-pgmove-import-refuses-read-node-backup.md)
- [An import refused old bytes in the padding of a WAL switch](postgres/bug-pgmove-import-refuses-switch-padding.md)
- [A repeated import skipped new files](postgres/bug-pgmove-import-resume-skips-new-files.md)
- [An import gave a damaged page a valid checksum](postgres/bug-pgmove-import-skips-checksum-of-changed-page.md)
- [An unlogged GiST index lost pages after pg_upgrade](postgres/bug-pgmove-imported-unlogged-gist-after-upgrade.md)
- [Imported unlogged GIN, hash and SP-GiST indexes lost pages](postgres/bug-pgmove-imported-unlogged-index-kinds.md)
- [An incremental backup joined two histories after a restore](postgres/bug-pgmove-incremental-backup-after-restore.md)
- [The move lost commits that the stream had not saved](postgres/bug-pgmove-move-accepts-incomplete-stream.md)
- [The move emptied unlogged tables](postgres/bug-pgmove-move-empties-unlogged-tables.md)
- [The move reverted the configuration](postgres/bug-pgmove-move-reverts-configuration.md)
- [A backup from a read node could not start](postgres/bug-pgmove-read-node-backup-crashes-stock.md)
- [A restore reverted `pg_hba.conf` by up to an hour](postgres/bug-pgmove-restore-reverts-configuration.md)
- [A stock standby of a compute primary could not restart](postgres/bug-pgmove-standby-restart-crashes.md)
- [A stream accepted WAL of the minimal level](postgres/bug-pgmove-stream-after-minimal-wal-level.md)
- [An unlogged BRIN index was corrupted on 18.1](postgres/bug-pgmove-unlogged-brin-index.md)
- [Sessions within max_connections ended the primary](postgres/bug-pgplain-sessions-exhaust-agent-descriptors.md)
- [A snapshot kept the files of dropped tables](postgres/bug-pgplain-snapshot-keeps-dropped-files.md)
- [The sweeper discarded command ids](postgres/bug-pgplain-sweeper-drops-command-ids.md)
- [The sweeper did not start with max_worker_processes = 2](postgres/bug-pgplain-sweeper-not-registered.md)
- [A cancelled B-tree split damaged the index](postgres/bug-pgread-cancel-in-btree-split.md)
- [One UPDATE changed rows twice](postgres/bug-pgread-checkpointer-drops-command-ids.md)
- [An imported unlogged index lost pages](postgres/bug-pgread-imported-unlogged-index.md)
- [A read node could not read after a WAL switch](postgres/bug-pgread-read-node-after-wal-switch.md)
- [Only a primary could start from an import with wal_level = minimal](postgres/bug-pgrows-earlier-time-after-minimal-import.md)
- [A `READ COMMITTED` transaction under `'latest'` stopped replay for 30 s](postgres/bug-pgrows-latest-read-committed-deadlock.md)
- [`'latest'` skipped its wait on two kinds of connection](postgres/bug-pgrows-latest-skips-wait.md)
- [A `'latest'` statement answered from the old catalog](postgres/bug-pgrows-latest-stale-catalog-error.md)
- [`'latest'` returned old rows after a rollback to a savepoint](postgres/bug-pgrows-latest-stale-snapshot-after-savepoint.md)
- [`DROP DATABASE` stopped a read node's replay for 30 s under `'latest'`](postgres/bug-pgrows-latest-wait-stalls-drop-database.md)
- [PostgreSQL 18.0 lost committed rows after an interrupted truncation](postgres/bug-pgrows-truncation-past-file-end-loses-rows.md)
- [A repeated promotion brought back a dropped slot](postgres/bug-pgslot-failed-promotion-revives-dropped-slot.md)
- [A promotion undid `ALTER SYSTEM RESET`](postgres/bug-pgslot-merge-restores-reset-setting.md)
- [A restartpoint during a promotion made a slot skip commits](postgres/bug-pgslot-promotion-deletes-old-decoding-snapshot.md)
- [A failover lost a slot's first segment after an import by 0.1.0](postgres/bug-pgslot-slot-in-first-segment-of-old-import.md)
- [A slot named `state` blocked every later primary](postgres/bug-pgslot-slot-named-state-blocks-every-primary.md)
- [A stock standby joined two histories after a restore](postgres/bug-pgslot-standby-follows-restored-history.md)
- [An unreadable `postgresql.conf` was deleted from the cluster](postgres/bug-pgslot-unreadable-configuration-is-deleted.md)
- [A primary that reached only some shards was not replaced](postgres/bug-primary-without-some-shards-stays.md)
- [A private key that root owned with mode 0640 was refused](postgres/bug-private-key-of-root-refused.md)
- [A session that outlasted a promotion broke logical slots](postgres/bug-promoted-session-prunes-catalog-rows.md)
- [A promotion ended when one call of its fence took 10 s](postgres/bug-promotion-ends-at-slow-fence.md)
- [A promotion invalidated a stock standby's synchronized slot](postgres/bug-promotion-invalidates-synchronized-slot.md)
- [A promotion replaced the node's open log file](postgres/bug-promotion-moves-open-log-file.md)
- [A promoted node's first commits could skip the synchronous standby](postgres/bug-promotion-skips-synchronous-standby.md)
- [A time before DROP DATABASE gave a cluster without that database](postgres/bug-public-earlier-time-lacks-dropped-database.md)
- [A node at a recent fixed position exited when its lease ended](postgres/bug-public-fixed-node-exits-with-its-lease.md)
- [A node never restarted if its old files left less room than `--page-cache-size`](postgres/bug-public-full-disk-blocks-restart.md)
- [A lowered `max_connections` never applied with `--role auto`](postgres/bug-public-lowered-setting-never-applies.md)
- [A primary on a read-only file system refused every session, and was not replaced](postgres/bug-public-read-only-disk-primary-stays.md)
- [SIGTERM to the postmaster left the cluster without a primary](postgres/bug-public-smart-shutdown-blocks-failover.md)
- [A read node with `PGSERVICE` opened and never followed](postgres/bug-read-node-inherits-libpq-variables.md)
- [Recovery could read old bytes before a promotion had zeroed them](postgres/bug-read-node-recycles-old-wal.md)
- [No read node opened after a crash inside many subtransactions](postgres/bug-read-node-waits-for-subtransactions.md)
- [No node started from a snapshot that lacked a database whose relation map its WAL changes](postgres/bug-relation-map-of-dropped-database.md)
- [`pg_reload_conf()` returned true for a file that later nodes do not get](postgres/bug-reload-acknowledges-rejected-edit.md)
- [A sequence repeated values after an aborted `ALTER SEQUENCE`](postgres/bug-repair-uses-aborted-sequence-options.md)
- [A repeated restore left a gap in the WAL before the log](postgres/bug-repeated-restore-leaves-wal-gap.md)
- [A replaced primary acknowledged the commit of an open transaction](postgres/bug-replaced-primary-acknowledges-commit.md)
- [As PID 1, the agent reaped no orphans](postgres/bug-reports-agent-as-pid-1-keeps-zombies.md)
- [A compute node refused the root of a new volume](postgres/bug-reports-volume-root-as-node-directory.md)
- [A restart of a streamed server made a second primary](postgres/bug-restart-of-streamed-server-causes-takeover.md)
- [A restartpoint during a promotion invalidated a slot](postgres/bug-restartpoint-invalidates-loading-slot.md)
- [A restore failed on a lost chunk that an older snapshot does not need](postgres/bug-restore-fails-on-lost-chunk.md)
- [A restored page kept the LSN from before its image](postgres/bug-restored-page-keeps-old-lsn.md)
- [A resumed `restore --dir` left a cluster without certificates](postgres/bug-resumed-restore-lacks-certificates.md)
- [A resumed restore gave the log replicas a snapshot without its chunks](postgres/bug-resumed-restore-mirrors-wrong-snapshot.md)
- [One file of root stopped snapshots, and a clean shutdown lost unlogged tables](postgres/bug-root-file-stops-snapshots.md)
- [An outage during a snapshot blocked ALTER SYSTEM](postgres/bug-second-archive-outage-blocks-alter-system.md)
- [An automatic node exited with status 0 when `postmaster.pid` was removed](postgres/bug-second-auto-node-exits-on-removed-pid-file.md)
- [An imported backup lost a transaction that was prepared during the backup](postgres/bug-second-import-loses-prepared-transaction.md)
- [A file whose name is not UTF-8 was not saved](postgres/bug-second-non-utf8-file-not-saved.md)
- [A primary that reached only the log's followers refused all clients, and was not replaced](postgres/bug-second-primary-behind-follower-refuses-clients.md)
- [A forced recovery hid the last snapshot of a 0.2.0 primary](postgres/bug-second-recovery-hides-unarchived-old-manifests.md)
- [`/replica` returned 200 for a node that reached no page server](postgres/bug-second-replica-check-ignores-page-servers.md)
- [A forced recovery from a replica with unsaved WAL stopped every later primary](postgres/bug-snapshot-of-overwritten-wal.md)
- [After an upgrade, a node started from a snapshot of WAL that 0.2.0 had lost](postgres/bug-snapshot-of-wal-lost-before-upgrade.md)
- [A base backup copied a cut file](postgres/bug-sql-backup-copies-cut-file.md)
- [An import accepted three kinds of cut files](postgres/bug-sql-import-accepts-cut-file.md)
- [An import refused a complete backup](postgres/bug-sql-import-refuses-good-backup.md)
- [A removed last segment gave too few rows](postgres/bug-sql-removed-segment-loses-rows.md)
- [A switchover stopped the primary for a node that could not restart](postgres/bug-sql-switchover-stops-primary-for-failing-node.md)
- [A switchover waited for a silent archive](postgres/bug-sql-switchover-waits-for-archive.md)
- [A stalled promotion fences a newer primary and exits](postgres/bug-stalled-promotion-leaves-no-primary.md)
- [A start ended when one call of its fence took 10 s](postgres/bug-start-ends-at-slow-fence.md)
- [A start ignored an overlapping change of `shared_preload_libraries`](postgres/bug-start-ignores-new-preload-libraries.md)
- [A stray file in `pg_twophase` stopped snapshots](postgres/bug-stray-twophase-file-loses-unlogged-tables.md)
- [Two certificate checks of the stream were lenient](postgres/bug-stream-certificate-checks.md)
- [The snapshot of a resumed stream's end was taken for an orphan](postgres/bug-stream-end-snapshot-taken-for-orphan.md)
- [A successor with an old `wal_level` never took over](postgres/bug-successor-keeps-old-slot-settings.md)
- [A switch record that filled its segment crashed the primary](postgres/bug-switch-record-at-segment-end.md)
- [A killed postmaster left backends and their clients waiting](postgres/bug-t11pg-killed-postmaster-leaves-hung-backends.md)
- [SIGTERM to all of a node's processes hung the shutdown](postgres/bug-t11pg-sigterm-to-all-processes-hangs-shutdown.md)
- [SIGTERM to all processes during the first start lost a stock server's unlogged tables](postgres/bug-t12pg-sigterm-in-first-start-loses-unlogged-tables.md)
- [A BRIN index missed rows after CREATE DATABASE](postgres/bug-t1pg-copied-brin-index-misses-rows.md)
- [A FILE_COPY that never committed blocked every primary](postgres/bug-t1pg-crashed-file-copy-blocks-primary.md)
- [An import without `pg_hba.conf` admitted every role from every host](postgres/bug-t1pg-external-hba-is-replaced-by-default.md)
- [One failed fork made a reloaded edit count as invalid](postgres/bug-t1pg-failed-check-drops-reloaded-edit.md)
- [A backup from an `--lsn` node could not checkpoint](postgres/bug-t1pg-fixed-lsn-backup-cannot-checkpoint.md)
- [After a forced recovery, checkpoints failed](postgres/bug-t1pg-forced-recovery-restores-future-free-space-map.md)
- [A start that overlapped a clean shutdown emptied the unlogged tables](postgres/bug-t1pg-overlapping-start-loses-unlogged.md)
- [A promotion ended the node's pg_receivewal](postgres/bug-t1pg-promotion-ends-pg-receivewal.md)
- [pg_read_binary_file returned zeros for pages](postgres/bug-t1pg-read-binary-file-returns-zeros.md)
- [A page server outage ended a read node](postgres/bug-t1pg-read-node-ends-in-page-server-outage.md)
- [A reloaded `pg_hba.conf` was lost if it named a new file above 1 MiB](postgres/bug-t1pg-reload-with-large-file-is-lost.md)
- [A copied or rewritten sequence repeated values](postgres/bug-t1pg-sequence-repeats-committed-values.md)
- [After a forced recovery, a subscriber skipped new commits](postgres/bug-t1pg-subscriber-skips-commits-after-forced-recovery.md)
- [VACUUM's repair of a visibility map was lost](postgres/bug-t1pg-vacuum-repair-of-visibility-map-is-lost.md)
- [Dropping a slot on a full disk stopped the primary](postgres/bug-t2pg-full-disk-stops-primary.md)
- [The move accepted a log that lacked a database](postgres/bug-t2pg-moved-database-is-lost.md)
- [A restore at the end of a stream repeated sequence values](postgres/bug-t2pg-promotion-after-move.md)
- [An upgrade stopped the standbys of a cluster that once had a forced recovery](postgres/bug-t2pg-upgrade-changes-timeline.md)
- [`pg_read_binary_file` returned zeros in a replication session](postgres/bug-t2pg-walsender-reads-zeros.md)
- [A partial page at a file's end lost committed rows](postgres/bug-t3pg-partial-page-loses-rows.md)
- [Redo deleted an init fork that it reopened](postgres/bug-t3pg-redo-empties-init-fork.md)
- [The stream could not use a client certificate of X.509 version 1](postgres/bug-t4pg-stream-rejects-v1-client-certificate.md)
- [`export` and `import` gave a PostgreSQL cluster without its database](postgres/bug-t8ops-export-import-loses-postgres-database.md)
- [While a stock primary streams, retention deletes nothing](postgres/bug-t8ops-stream-disables-retention.md)
- [Sequences repeated values and BRIN indexes missed rows after `--accept-loss`](postgres/bug-takeover-without-stream-end.md)
- [A torn page of a free space map failed CREATE DATABASE](postgres/bug-torn-free-space-page.md)
- [An unlogged `bloom` index was unusable after a crash or a promotion](postgres/bug-unlogged-bloom-index-has-no-init-fork.md)
- [A forced recovery hid every later snapshot of a 0.2.0 primary](postgres/bug-upgrade-recovery-hides-old-primary-snapshots.md)
- [A read node never started in a directory with a comma](postgres/bug-user-comma-in-directory-blocks-read-node.md)
- [After an import from Debian, nodes ignored the stored `pg_hba.conf`](postgres/bug-user-debian-import-ignores-archived-hba.md)
- [`restore` copied private files to a directory that everybody could read](postgres/bug-user-restore-exposes-private-files.md)
- [The log saved WAL that did not continue the previous batch](postgres/bug-wal-continuity-across-batches.md)

## store

- [The archive's index and a worker counted on the same free memory](store/bug-archive-index-races-worker-for-memory.md)
- [On btrfs or large blocks, a full disk stopped writes for good](store/bug-assume-file-system-keeps-space.md)
- [A shard copy omitted pages after its source was rebuilt](store/bug-backup-shard-copy-skips-pages.md)
- [A moment of wrong bytes from the disk destroyed intact pages](store/bug-brief-wrong-bytes-destroy-pages.md)
- [A burst of new pages filled the index before pushback started](store/bug-burst-outruns-memory-pushback.md)
- [The comparison of a store of 0.1.0 waited for a commit for each shard](store/bug-comparison-commits-for-each-shard.md)
- [The comparison of a store of 0.1.0 drew conclusions from pages that prove nothing](store/bug-comparison-skips-damaged-pages.md)
- [A copy omitted the versions before a damaged one](store/bug-copy-ends-at-damaged-version.md)
- [A copy began to serve with a checkpoint behind the trimmed log](store/bug-copy-serves-behind-trimmed-log.md)
- [A smaller page server passed `memory_limit` while it caught up](store/bug-core-catch-up-exceeds-memory.md)
- [Redo failures of a server with the wrong format spread](store/bug-core-redo-failure-spreads.md)
- [A damaged entry was repaired with another epoch's](store/bug-core-repair-from-other-epoch.md)
- [A sparse copy turned zero pages into unwritten pages](store/bug-core-sparse-copy-drops-zero-pages.md)
- [The log was trimmed behind a copy that was still loading](store/bug-core-trim-behind-one-copy.md)
- [A damage marker could replace a silent server's intact page](store/bug-damaged-page-replaces-silent-copy.md)
- [A copy of a damaged page gave a wrong file size](store/bug-damaged-page-shrinks-file-size.md)
- [The limits of a dead last copy stopped writers](store/bug-dead-last-copy-stops-writers.md)
- [A diverged worker flooded its log](store/bug-diverged-worker-floods-log.md)
- [An outage during a drain lost a page's only intact copy](store/bug-drain-outage-loses-intact-page.md)
- [A drained server answered with another log's file sizes](store/bug-drained-server-keeps-old-epoch-sizes.md)
- [A server that was added right after the first election left a new cluster without a shard map](store/bug-early-server-change-withholds-shard-map.md)
- [An empty server copied an unconfirmed store of 0.1.0](store/bug-empty-server-copies-unconfirmed-store.md)
- [Two emptied servers skipped a whole log, and never rebuilt the shards that they shared](store/bug-empty-servers-skip-untrimmed-log.md)
- [Waiting file size calls passed the limit on control requests](store/bug-file-size-calls-pass-control-limit.md)
- [A server with a full disk followed no new shard map](store/bug-full-disk-ignores-new-map.md)
- [One batch took page servers past `memory_limit`](store/bug-history-large-batch-exceeds-memory-limit.md)
- [Truncations took page servers past `memory_limit`](store/bug-history-truncations-exceed-memory-limit.md)
- [A page that was damaged on every copy was not repaired while it was written](store/bug-hot-page-never-repaired.md)
- [Reads of a page with half of the records were refused](store/bug-hot-page-reads-repeat-their-redo.md)
- [Repeated truncations of one file stalled every page server](store/bug-input-repeated-truncations-quadratic.md)
- [A copy that stayed behind the log was never replaced](store/bug-lagging-copy-is-never-replaced.md)
- [Above 40 workers, the log before a truncation had no limit](store/bug-large-cluster-ignores-unindexed-log-limit.md)
- [`archive create` accepted a trimmed log although no page server had its pages](store/bug-leads-archive-create-without-copies.md)
- [Both copies dropped leased history while the archive was unreachable](store/bug-leads-history-dropped-in-archive-outage.md)
- [One batch of new stripes in one shard stopped the cluster](store/bug-leads-one-shard-batch-stops-workers.md)
- [Writes before the first page server's report stopped the cluster](store/bug-leads-writes-before-first-report-stop-workers.md)
- [A copy from an earlier release never ended if its page list took longer than `history`](store/bug-legacy-page-list-outlives-history.md)
- [Reads of one hot page made most reads fail during its pushback](store/bug-limits-hot-page-reads-fail-in-pushback.md)
- [A last copy stopped all writers while it caught up](store/bug-limits-last-copy-stops-writers.md)
- [An overload starved snapshots, so the archive outgrew its bound](store/bug-limits-overload-stops-snapshots.md)
- [A lost page's records counted as space that replay would free](store/bug-lost-page-records-count-as-free-space.md)
- [A page that no copy had stopped the repair of others](store/bug-lost-page-starves-repairs.md)
- [A replica took a missing confirmation for a conflict](store/bug-missing-confirmation-taken-for-conflict.md)
- [A move copied damage that the log could have repaired](store/bug-move-copies-damage-despite-whole-log.md)
- [A move dropped the last source of a page whose bytes were wrong for 30 s](store/bug-move-drops-last-source-of-mismatched-page.md)
- [A moved shard was dropped although its new server had lost it](store/bug-moved-shard-dropped-for-empty-server.md)
- [A lack of file descriptors counted as an unreadable block](store/bug-other-error-taken-for-media-error.md)
- [Another process took a page server's released reserve](store/bug-other-process-takes-disk-reserve.md)
- [A page that was damaged on every copy stayed corrupt](store/bug-page-damaged-on-every-copy.md)
- [One unreadable sector stopped a restarted copy for good](store/bug-pages-bad-sector-stops-catch-up.md)
- [Wrong bytes for 2 s discarded an intact page](store/bug-pages-brief-mismatch-discards-page.md)
- [A restarted page server never caught up](store/bug-pages-catch-up-deadlock.md)
- [A rebuild never finished while its peer dropped history](store/bug-pages-rebuild-restarts-when-peer-drops-history.md)
- [A recovering copy never dropped the history that filled its store](store/bug-pages-recovering-copy-keeps-history.md)
- [Unreadable images and a large backlog blocked their own repair](store/bug-pages-repair-waits-for-memory.md)
- [The program's own pages took the memory that was reserved for the index](store/bug-program-pages-take-index-reserve.md)
- [Steady truncations starved a drop of a range of files](store/bug-range-drop-starved.md)
- [A read error during a drain lost a page's only intact copy](store/bug-read-error-in-drain-loses-intact-page.md)
- [Late reads on one server after another slowed writers to a seventh](store/bug-read-guard-compounds-across-servers.md)
- [An overloaded core answered half as many reads](store/bug-read-overload-halves-answers.md)
- [Holes between record buffers took a page server past `memory_limit`](store/bug-record-buffer-holes-exceed-memory-limit.md)
- [Page servers followed another log's shard map, and deleted pages](store/bug-record-new-epoch-erases-old-stores.md)
- [Sorting the archived log took a page server past `memory_limit`](store/bug-record-shard-log-exceeds-memory-limit.md)
- [A constant load deferred a repair for good](store/bug-repair-deferred-without-bound.md)
- [A repair that waited for disk space stopped replay for good](store/bug-repair-stops-replay.md)
- [A replaced page server published a snapshot of lost records](store/bug-replaced-server-publishes-lost-records.md)
- [A foreign store of 0.1.0 was confirmed without a page read](store/bug-replaced-store-confirmed-unread.md)
- [One lost page filled a page server's disk](store/bug-replay-lost-page-fills-disk.md)
- [The position of a lost page's overwrite was unreadable](store/bug-replay-overwritten-page-stays-corrupt.md)
- [A slow copy turned a brief mismatch into a lost page](store/bug-replay-slow-copy-keeps-brief-mismatch.md)
- [A restart took a page server past `memory_limit`](store/bug-restart-exceeds-memory-limit.md)
- [A copy of an earlier release's directories read its original's pages after a restart](store/bug-restarted-copy-reads-originals-pages.md)
- [A worker returned to a slow log source without a hedge](store/bug-return-to-slow-log-source.md)
- [A saturated device stopped the reads of cached pages](store/bug-saturated-device-blocks-worker.md)
- [The saturation guard starved writers when reads filled the cores](store/bug-saturation-guard-starves-writers.md)
- [A damaged old version was neither read nor repaired from the archive](store/bug-second-corrupt-copy-hides-archive.md)
- [A drain turned 4 s of wrong bytes into a lost page](store/bug-second-drain-copies-brief-mismatch.md)
- [A shard copy never finished on a slow link](store/bug-shard-copy-times-out-on-slow-link.md)
- [Without an archive, a lost only copy was never replaced](store/bug-single-copy-drain-hangs.md)
- [One copy's slow CPU slowed every writer](store/bug-slow-cpu-slows-writers.md)
- [A corrupt store's files blocked its rebuild](store/bug-store-corrupt-store-blocks-rebuild.md)
- [A store was emptied before its replacement had been read](store/bug-store-emptied-before-source-is-read.md)
- [A shard copy filled the disk and stopped writes for good](store/bug-store-full-disk-during-shard-copy.md)
- [A misdirected write was served if pages end with their own CRC-32C](store/bug-store-page-with-crc-trailer.md)
- [A repair destroyed intact, leased versions](store/bug-store-repair-discards-intact-history.md)
- [On a full disk, a change of leader blocked the truncation that would free it](store/bug-sync-full-disk-lineage-blocks-truncation.md)
- [An older store manifest gave wrong pages](store/bug-sync-older-manifest-wrong-pages.md)
- [A peer's crash during a repair destroyed the survivor's history](store/bug-sync-peer-crash-during-repair.md)
- [The scrub skipped older versions](store/bug-sync-scrub-skips-history.md)
- [Without an archive, one full or hung page server stopped every writer](store/bug-sync-stuck-worker-pins-log.md)
- [Transient read errors destroyed intact pages](store/bug-sync-transient-read-error-destroys-pages.md)
- [A killed server's write landed on its successor's commit](store/bug-sync-write-outlives-killed-server.md)
- [A repair adopts a peer's log start](store/bug-t1core-repair-trusts-other-epoch-start.md)
- [A slow link is reported as a diverged archive](store/bug-t1core-slow-link-reports-divergence.md)
- [A deferred move stopped every writer under `no_archive`](store/bug-t3core-deferred-move-stops-writers.md)
- [One unreadable sector failed every start of a page server](store/bug-t3core-unreadable-store-sector-fails-every-start.md)
- [A copied cluster's clients read the original's pages](store/bug-t3ops-copy-reads-originals-pages.md)
- [A store of an earlier import served the next one](store/bug-t3ops-stale-store-serves-after-new-import.md)
- [A deferred move could hold a full log of small batches](store/bug-t7core-deferred-move-holds-small-batches.md)
- [In a cluster without appends, an empty page server never asked the live copy](store/bug-t7ops-unwritten-import-ignores-live-copy.md)
- [Truncations did not free memory, so writes stayed stopped](store/bug-truncation-keeps-memory.md)
- [A copy's replica without a stored location gave out its original's shard map](store/bug-unconfirmed-shard-map.md)
- [An unconfirmed store of 0.1.0 counted as a complete copy](store/bug-unconfirmed-store-counts-as-copy.md)
- [A lagging page server never reached the truncation that would free its disk](store/bug-unindexed-log-exceeds-disk-reserve.md)
- [A wiped server replayed the log although its peer had imported pages](store/bug-unrecorded-import-ignores-live-peer.md)
- [A wiped server took its peer's silence for proof that there was no import](store/bug-unrecorded-import-silent-peer.md)
- [A server of 0.1.0 that was killed after a load from the archive reports `store_diverged` after its upgrade](store/bug-upgrade-refuses-store-with-old-lineage.md)
- [Waiting pages exceeded a worker's limit](store/bug-waiting-pages-exceed-limit.md)
- [Wrong bytes at a start set the only copy's intact store aside](store/bug-wrong-bytes-at-start-set-store-aside.md)
