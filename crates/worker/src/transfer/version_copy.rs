//! Fetches the versions that the replay of a copy that is behind asks for.
//!
//! In an overload the other copy replays as fast as the log grows, so redo alone would never catch
//! up. The store does its own redo for every request that fails, so nothing here is retried.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use surgepage_protocol::page_interval::PageInterval;
use surgepage_protocol::shard::ShardId;
use surgepage_protocol::{ServiceError, WorkerId};
use surgepage_store::VersionRequest;

use super::step::StepContext;
use crate::output::{Call, IntervalId, PendingCall};
use crate::readiness::Readiness;
use crate::state::SharedState;

/// A call takes no further page once it has this many positions.
const POSITIONS_PER_CALL: usize = 32;

/// It bounds the connections, and the memory of the replies to about 4 MiB.
const MAX_CALL_COUNT: usize = 8;

/// Waiting requests hold the applied position back, so a silent peer is given up early.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// How long a peer is not asked after a failed call, and after one that saved no redo.
const FAILURE_PAUSE: Duration = Duration::from_secs(5);
const MISS_PAUSE: Duration = Duration::from_millis(100);

/// How long a serving worker outside the in-sync set must lack saved log before it counts as behind.
const MIN_BEHIND_DURATION: Duration = Duration::from_millis(100);

/// Indexing expects versions from a peer for this long after the last one.
const EXPECTATION_DURATION: Duration = Duration::from_millis(250);

type IntervalReplies = Vec<Result<PageInterval, ServiceError>>;

struct RunningCall {
    peer: WorkerId,
    deadline: Instant,
    requests: VecDeque<VersionRequest>,
    call: PendingCall<IntervalReplies>,
}

/// The replies of a call, which are installed one in each step.
struct Installation {
    peer: WorkerId,
    /// If the disk has no room for the next reply by then, the store does its own redo.
    deadline: Instant,
    requests: VecDeque<VersionRequest>,
    replies: std::vec::IntoIter<Result<PageInterval, ServiceError>>,
    /// The index of the next reply in the positions of the first request.
    position_index: usize,
    has_installed_version: bool,
}

#[derive(Default)]
pub(crate) struct VersionCopier {
    unsent_requests: BTreeMap<WorkerId, VecDeque<VersionRequest>>,
    calls: Vec<RunningCall>,
    installation: Option<Installation>,
    /// Until when each peer is not asked.
    paused_peers: BTreeMap<WorkerId, Instant>,
    behind_since: Option<Instant>,
    last_install_time: Option<Instant>,
}

impl VersionCopier {
    pub fn get_deadline(&self) -> Option<Instant> {
        let installation_deadline = self.installation.as_ref().map(|running| running.deadline);
        installation_deadline.or(self.calls.iter().map(|call| call.deadline).min())
    }

    /// Decides whether the store asks for versions.
    pub fn update_policy(&mut self, state: &mut SharedState, now: Instant) {
        let (log, received) = (&state.log, state.get_received_position());
        let lacks_log = !log.progress.is_in_sync && received < log.saved;
        self.behind_since = lacks_log.then(|| self.behind_since.unwrap_or(now));
        let is_behind = match state.readiness {
            Readiness::CatchingUp | Readiness::WarmingUp { .. } => true,
            Readiness::Serving => {
                self.behind_since.is_some_and(|time| now - time >= MIN_BEHIND_DURATION)
            }
            Readiness::Stopping | Readiness::Diverged => false,
        };
        let copies_versions = is_behind && state.assignment.shards.map.version > 0;
        state.store.update_policy(|policy| policy.copies_versions = copies_versions);
        state.expects_peer_versions = copies_versions
            && self.last_install_time.is_some_and(|time| now - time < EXPECTATION_DURATION);
        self.paused_peers.retain(|_, time| now < *time);
    }

    /// Returns whether there was work.
    #[inline]
    pub fn run_step(&mut self, context: &mut StepContext) -> bool {
        self.route_requests(context.state)
            || self.start_call(context.state, context.now)
            || self.finish_call(context.state, context.now)
            || (context.can_install_pages && self.install_version(context.state, context.now))
            || self.cancel_overdue_installation(context.state, context.now)
    }

    fn cancel_overdue_installation(&mut self, state: &mut SharedState, now: Instant) -> bool {
        let Some(Installation { peer, requests, .. }) =
            self.installation.take_if(|installation| now >= installation.deadline)
        else {
            return false;
        };
        self.paused_peers.insert(peer, now + FAILURE_PAUSE);
        requests.into_iter().for_each(|request| state.store.finish_version_request(request));
        true
    }

    fn route_requests(&mut self, state: &mut SharedState) -> bool {
        let mut has_request = false;
        while let Some(request) = state.store.poll_version_request() {
            has_request = true;
            let shard = ShardId::for_page(request.page_id, state.config.shard_count);
            let mut peers = state.assignment.shards.list_peers(shard, state.id);
            let peer = peers.find(|peer| !self.paused_peers.contains_key(peer));
            match peer {
                Some(peer) => self.unsent_requests.entry(peer).or_default().push_back(request),
                None => {
                    state.store.finish_version_request(request);
                    break;
                }
            }
        }
        has_request
    }

    fn start_call(&mut self, state: &mut SharedState, now: Instant) -> bool {
        if self.calls.len() >= MAX_CALL_COUNT {
            return false;
        }
        let queues = self.unsent_requests.iter_mut();
        let Some((&peer, queue)) = queues.max_by_key(|(_, queue)| queue.len()) else {
            return false;
        };
        let (mut ids, mut requests) = (Vec::new(), VecDeque::new());
        while let Some(request) = queue.pop_front_if(|_| ids.len() < POSITIONS_PER_CALL) {
            let page_id = request.page_id;
            ids.extend(request.positions.iter().map(|&end| IntervalId { page_id, end }));
            requests.push_back(request);
        }
        if queue.is_empty() {
            self.unsent_requests.remove(&peer);
        }
        // A request names the epoch of the worker's records, which only a subscription tells.
        if self.paused_peers.contains_key(&peer) || !state.log.is_lineage_current {
            requests.into_iter().for_each(|request| state.store.finish_version_request(request));
        } else {
            let epoch = state.log.lineage.get_history_key();
            let call = state.outbox.start_call(Call::CopyIntervals { peer, ids, epoch });
            self.calls.push(RunningCall { peer, deadline: now + CALL_TIMEOUT, requests, call });
        }
        true
    }

    fn finish_call(&mut self, state: &mut SharedState, now: Instant) -> bool {
        if self.installation.is_some() {
            return false;
        }
        let Some((index, replies)) = self.calls.iter().enumerate().find_map(|(index, running)| {
            let replies = running.call.take_result().map(Result::ok);
            Some((index, replies.or((now >= running.deadline).then_some(None))?))
        }) else {
            return false;
        };
        let RunningCall { peer, requests, .. } = self.calls.remove(index);
        if let Some(replies) = replies {
            self.installation = Some(Installation {
                peer,
                deadline: now + CALL_TIMEOUT,
                requests,
                replies: replies.into_iter(),
                position_index: 0,
                has_installed_version: false,
            });
        } else {
            self.paused_peers.insert(peer, now + FAILURE_PAUSE);
            requests.into_iter().for_each(|request| state.store.finish_version_request(request));
        }
        true
    }

    fn install_version(&mut self, state: &mut SharedState, now: Instant) -> bool {
        let Some(installation) = &mut self.installation else { return false };
        let Some(request) = installation.requests.front_mut() else {
            if !installation.has_installed_version {
                self.paused_peers.entry(installation.peer).or_insert(now + MISS_PAUSE);
            }
            self.installation = None;
            return true;
        };
        installation.deadline = now + CALL_TIMEOUT;
        let end = request.positions[installation.position_index];
        if let Some(Ok(interval)) = installation.replies.next()
            && state.store.install_requested_version(request, end, interval)
        {
            installation.has_installed_version = true;
            self.last_install_time = Some(now);
        }
        installation.position_index += 1;
        if installation.position_index == request.positions.len() {
            installation.position_index = 0;
            let request = installation.requests.pop_front().expect("it was the first request");
            state.store.finish_version_request(request);
        }
        true
    }
}
