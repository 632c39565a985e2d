//! Keeps connections to the two best log replicas: the primary source and the standby.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use surgepage_protocol::{ReplicaId, ServiceError};

use super::health::ReplicaHealth;
use super::source::{Source, SourceError};
use crate::output::{Outbox, SourceId, SubscriptionId};
use crate::state::SharedState;

/// How long a failed replica is used only if all have failed. It also keeps sources from flapping.
const FAILURE_PENALTY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SourceRole {
    Primary,
    Standby,
    Connecting,
}

struct Failure {
    time: Instant,
    /// Whether the replica no longer has the log after the received position.
    is_trimmed: bool,
}

#[derive(Default)]
pub(super) struct Sources {
    pub primary: Option<Source>,
    /// It is present only if `primary` is.
    pub standby: Option<Source>,
    /// A better source. The current ones are used until its connection is open.
    connecting: Option<Source>,
    pub health: ReplicaHealth,
    failures: BTreeMap<ReplicaId, Failure>,
}

impl Sources {
    pub fn get_source_mut(&mut self, role: SourceRole) -> &mut Option<Source> {
        match role {
            SourceRole::Primary => &mut self.primary,
            SourceRole::Standby => &mut self.standby,
            SourceRole::Connecting => &mut self.connecting,
        }
    }

    pub fn find_source(&mut self, id: SourceId) -> Option<(SourceRole, &mut Source)> {
        self.iterate_sources().find(|(_, source)| source.id == id)
    }

    /// Returns the source of the subscription `id`, if that is still open and of `generation`.
    pub fn find_subscriber(
        &mut self,
        id: SubscriptionId,
        generation: u64,
    ) -> Option<(SourceRole, &mut Source)> {
        self.iterate_sources().find(|(_, source)| {
            source
                .subscription
                .as_ref()
                .is_some_and(|own| (own.id, own.generation) == (id, generation))
        })
    }

    fn iterate_sources(&mut self) -> impl Iterator<Item = (SourceRole, &mut Source)> {
        let sources = [
            (SourceRole::Primary, &mut self.primary),
            (SourceRole::Standby, &mut self.standby),
            (SourceRole::Connecting, &mut self.connecting),
        ];
        sources.into_iter().filter_map(|(role, source)| Some((role, source.as_mut()?)))
    }

    pub fn get_failure_count(&self) -> usize {
        self.failures.len()
    }

    /// Promotes the standby if it is the better source, and connects to a missing one.
    pub fn update_selection(&mut self, state: &mut SharedState, now: Instant) {
        self.failures.retain(|_, failure| now - failure.time < FAILURE_PENALTY);
        let get_replica = |source: &Option<Source>| source.as_ref().map(|source| source.replica);
        let ids = state.config.log_replicas.iter().map(|replica| replica.id);
        let candidates = ids.filter(|id| !self.failures.contains_key(id)).collect();
        let [best, second_best] = self.health.choose_sources(state.id.server, candidates);
        if self.standby.is_some() && (self.primary.is_none() || get_replica(&self.standby) == best)
        {
            let max_unanswered_checks = (self.primary.as_ref())
                .filter(|source| self.health.is_healthy(source.replica))
                .and_then(Source::compute_reply_limit);
            std::mem::swap(&mut self.primary, &mut self.standby);
            for (_, source) in self.iterate_sources() {
                source.cancel_subscription(&mut state.outbox);
                source.max_unanswered_checks = max_unanswered_checks;
            }
        }
        let oldest_failure = self.failures.iter().min_by_key(|(_, failure)| failure.time);
        let primary = get_replica(&self.primary);
        let missing_replica = match best.or(primary).or(oldest_failure.map(|(id, _)| *id)) {
            best if best != primary => best,
            _ => second_best.filter(|_| second_best != get_replica(&self.standby)),
        };
        if missing_replica != get_replica(&self.connecting) {
            self.close_source(SourceRole::Connecting, &mut state.outbox);
            self.connecting =
                missing_replica.map(|replica| Source::connect(replica, &mut state.outbox));
        }
    }

    pub fn finish_connecting(&mut self, state: &mut SharedState, now: Instant) {
        self.close_source(SourceRole::Standby, &mut state.outbox);
        self.standby = self.connecting.take();
        self.update_selection(state, now);
    }

    pub fn close_source(&mut self, role: SourceRole, outbox: &mut Outbox) {
        if let Some(source) = self.get_source_mut(role).take() {
            source.disconnect(outbox);
        }
    }

    pub fn replace_source(
        &mut self,
        role: SourceRole,
        error: &SourceError,
        state: &mut SharedState,
        now: Instant,
    ) {
        let Some(Source { replica, .. }) = *self.get_source_mut(role) else { return };
        self.close_source(role, &mut state.outbox);
        let is_trimmed = matches!(error, SourceError::Refused(ServiceError::TooOld { .. }));
        let is_repeated =
            self.failures.insert(replica, Failure { time: now, is_trimmed }).is_some();
        // The periodic check paces repeated connection attempts.
        if role == SourceRole::Connecting {
            return tracing::debug!(%replica, %error, "cannot connect to a log replica");
        }
        if is_repeated {
            tracing::debug!(%replica, ?role, %error, "the log source failed again");
        } else {
            tracing::info!(%replica, ?role, %error, "changing the log source");
        }
        if self.standby.is_some() || self.failures.len() < state.config.log_replicas.len() {
            self.update_selection(state, now);
        }
    }

    /// Returns whether all `replica_count` replicas have failed, and a majority because its log is
    /// trimmed past the received position. If so, it clears the failures.
    pub fn take_trimmed_majority(&mut self, replica_count: usize) -> bool {
        let is_trimmed = self.failures.len() == replica_count
            && self.failures.values().filter(|failure| failure.is_trimmed).count()
                > replica_count / 2;
        if is_trimmed {
            self.failures.clear();
        }
        is_trimmed
    }
}
