//! Deliberate bugs that show that the simulator detects violations.
//!
//! They exist only with debug assertions: in a release build every check is the constant `false`.

/// A deliberate bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// Entries count as durable without a sync.
    AcknowledgeBeforeSync,
    /// A follower treats every received entry as committed.
    ServeUncommittedLog,
    /// The log is trimmed behind the fastest copy, not the slowest.
    TrimEarly,
    /// A restarted replica trusts its disk without proof, as plain Raft does.
    TrustStaleDisk,
    /// A replica's earlier disk still counts after another one has been proven.
    CountReplacedDisk,
    /// A leader replaces the last records of a replica that `log recover` has declared lost.
    ReplaceLostTail,
    /// A directory takes part at any address, as if every copy were a move.
    ServeAtAnyAddress,
    /// A new epoch serves in an outage of the archive, before it has become the owner.
    ServeBeforeOwnerChange,
    /// A retried append is saved again.
    SkipDeduplication,
    /// An append is accepted although an earlier sequence number is missing.
    AcceptSequenceGap,
    /// A replica votes for a candidate with a shorter log.
    VoteForShorterLog,
    /// A store's commit does not sync images and journal before the manifest.
    CommitWithoutDataSync,
    /// A read past the received position is answered with the newest page.
    ServeUnreceivedPosition,
    /// A store ignores the horizon and keeps no history.
    IgnoreHorizon,
    /// A cached page is returned for a position older than its own.
    ServeNewerCachedPage,
    /// A shard's last copy may leave the in-sync set.
    IgnoreLastCopy,
    /// A worker keeps the saved position of the log that a forced recovery has lost.
    KeepStaleSavedPosition,
    /// A worker indexes the log beyond its lag bound.
    IgnoreLagBound,
    /// A read that has waited for its position gets it from a later epoch.
    SkipEpochCheckAfterWait,
    /// A read ahead of the index ignores the records that are not indexed yet.
    IgnoreUnindexedRecords,
    /// A worker reports shards as loaded before they are durable.
    ReportUncommittedShards,
    /// A copied shard becomes readable without its history.
    SkipHistoryCopy,
    /// A write that found the disk full is never retried.
    ForgetRefusedWrites,
    /// A client waits for a silent copy instead of asking the other one.
    NeverHedge,
    /// A client matches the replies of a partial retry with the pages of its first request.
    ReuseItemIndexes,
    /// A writer reports a batch as not saved although its reply was lost.
    ForgetLostReplies,
    /// An archive's object counts wherever its epoch wrote the log, whichever term did.
    IgnoreOriginTerm,
    /// A new leader checks conditions only against the batches of its own term.
    ForgetChangesOfEarlierTerms,
    /// A truncation does not count as a change of the pages that it removes.
    IgnoreTruncationAsChange,
    /// A retry of a refused conditional append is checked again, and may be saved.
    ForgetConflicts,
    /// A cache keeps a page that has changed while its read was in flight.
    IgnoreChangesDuringFill,
    /// An exclusive session opens whichever session it names, and without a nomination.
    IgnoreFenceCondition,
    /// The time before a leader's term, and its pauses, count as the primary's silence.
    CountLeaderlessTime,
}

#[cfg(debug_assertions)]
thread_local! {
    static ACTIVE_BUG: std::cell::Cell<Option<PlantedBug>> = const { std::cell::Cell::new(None) };
}

/// Activates `bug` on the current thread.
#[cfg(debug_assertions)]
pub fn set_planted_bug(bug: Option<PlantedBug>) {
    ACTIVE_BUG.set(bug);
}

impl PlantedBug {
    /// Returns whether the current thread has this bug.
    #[inline]
    pub fn is_active(self) -> bool {
        #[cfg(debug_assertions)]
        return ACTIVE_BUG.get() == Some(self);
        #[cfg(not(debug_assertions))]
        false
    }
}
