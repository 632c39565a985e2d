//! A node's membership in the cluster: its reports to the log's leader, and the leader's replies.
//!
//! It lasts as long as the process, across the runs of PostgreSQL.

use std::fmt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::{Duration, Instant};

use nix::unistd::Pid;
use surgepage_client::{Client, ClientError};
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_postgres_preload::message::ServerPhase;
use surgepage_protocol::WriterId;
use surgepage_protocol::control::failover::{
    Candidacy, Directive, FenceCondition, GetLastFence, MAX_TEXT_BYTES, MIN_STORAGE_TIMEOUT,
    NodeReply, NodeReport, NodeRole, NodeState, REPORT_INTERVAL, Reachability, ReadNodeReport,
    Resignation,
};
use tokio::sync::watch;

use super::full_cluster::publish_full_worker;
use super::health::extend_serving_deadline;
use crate::error::{ComputeError, Result};
use crate::node::postmaster::is_postmaster_ready;
use crate::node::{NodeContext, Role};

/// The report interval of a node that is no candidate, and holds no session.
const SLOW_REPORT_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A node that is no candidate counts as hung after this long.
const DEFAULT_HANG_TIMEOUT: Duration = Duration::from_secs(3);

/// How a node takes part in elections.
#[derive(Clone, Copy, Debug)]
pub struct FailoverOptions {
    /// The primary's silence after which it is replaced.
    pub failover_after: Duration,
    /// The highest is nominated first, and 0 never.
    pub priority: u32,
}

/// A node's process, as the cluster knows it.
pub struct Member {
    id: u64,
    name: String,
    address: String,
    pub(in crate::node) failover: Option<FailoverOptions>,
    /// It follows epochs, and has connections of its own, so that no other call delays a report.
    client: OnceLock<Client>,
    state: Mutex<MemberState>,
    /// The outcome of the last report.
    reply: watch::Sender<Option<Result<NodeReply, ClientError>>>,
}

#[derive(Default)]
struct MemberState {
    run: Run,
    resignation: Option<Resignation>,
    /// Why the node is no candidate, and until when.
    failure: Option<(String, Instant)>,
    takeover_count: u64,
}

/// One run of PostgreSQL.
#[derive(Clone, Default)]
pub(in crate::node) struct Run {
    pub role: Option<Role>,
    pub context: Weak<NodeContext>,
    pub postmaster_id: Option<Pid>,
    pub is_stopping: bool,
    /// What must hold for its next fence.
    pub fence_condition: Option<FenceCondition>,
    pub writer: Option<WriterId>,
    /// Until then, no other node has replaced it for its silence.
    pub serving_deadline: Option<Instant>,
    pub hang_duration: Duration,
    pub storage_reachability: Reachability,
    pub shard_reachability: Reachability,
}

/// What a node's metrics show.
pub struct MemberStatus {
    /// What it reports.
    pub state: NodeState,
    /// How far it is behind the end of the log that it last heard of.
    pub lag_bytes: u64,
    /// How often its process has taken over.
    pub takeover_count: u64,
}

impl fmt::Debug for Member {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("Member").field(&self.name).finish()
    }
}

impl Member {
    /// Creates a member whose clients connect to `address`. With `failover`, it is a candidate.
    pub fn new(
        name: String,
        address: String,
        failover: Option<FailoverOptions>,
    ) -> Result<Arc<Self>> {
        let id = uuid::Uuid::new_v4().as_u64_pair().1 % (1 << 53);
        let (client, state, reply) = Default::default();
        let member = Self { id, name, address, failover, client, state, reply };
        member.build_report().validate().map_err(ClientError::from)?;
        Ok(Arc::new(member))
    }

    /// Starts the reports, unless they run. `directory` is the node's.
    pub(in crate::node) fn start_reports(
        self: &Arc<Self>,
        config: &ClusterConfig,
        directory: &Path,
    ) -> Result<()> {
        if self.client.get().is_none() {
            let client =
                Client::with_state_directory(config, directory)?.with_timeout(CALL_TIMEOUT);
            client.follow_epochs();
            tokio::spawn(self.clone().send_reports(self.client.get_or_init(|| client).clone()));
        }
        Ok(())
    }

    /// Returns the node's present state.
    pub fn get_status(&self) -> MemberStatus {
        let state = self.build_report().state;
        let takeover_count = self.lock_state().takeover_count;
        let saved = self.find_reply().map(|reply| reply.saved).unwrap_or_default();
        MemberStatus { lag_bytes: saved.bytes_since(state.position), state, takeover_count }
    }

    /// Fails with the reason unless the node is the primary, which the log confirms.
    pub async fn check_primary(&self) -> Result<(), String> {
        let writer = self.check_role(NodeRole::Primary)?.writer;
        let Run { context, serving_deadline, .. } = self.get_run();
        if context.upgrade().is_some_and(|context| context.heartbeat.borrow().is_read_only) {
            return Err("default_transaction_read_only is on".to_owned());
        } else if serving_deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            return Err("the log does not confirm the primary, which refuses sessions".to_owned());
        }
        let client = self.client.get().expect("a node that runs reports");
        match client.call_leader(&GetLastFence {}).await {
            Ok(fence) if fence.is_open && Some(fence.writer) == writer => Ok(()),
            Ok(_) => Err("another node has taken over".to_owned()),
            Err(error) => Err(format!("the log does not confirm the primary: {error}")),
        }
    }

    /// Fails with the reason unless the node is a read node that reaches the log.
    pub fn check_replica(&self) -> Result<(), String> {
        self.check_role(NodeRole::ReadNode)?;
        match &*self.reply.borrow() {
            Some(Err(error)) if error.is_retryable() => Err(format!("the log is silent: {error}")),
            Some(Err(error)) => Err(format!("the log refuses the node: {error}")),
            _ => Ok(()),
        }
    }

    fn check_role(&self, expected: NodeRole) -> Result<NodeState, String> {
        let state = self.build_report().state;
        let timeout = self.failover.map_or(DEFAULT_HANG_TIMEOUT, |options| options.failover_after);
        if state.role != expected {
            Err(format!("the node's role is: {}", state.role.get_name()))
        } else if state.hang_duration >= timeout {
            Err(format!("PostgreSQL has not answered for {:.1?}", state.hang_duration))
        } else if state.storage_silence >= timeout.max(MIN_STORAGE_TIMEOUT) {
            Err(format!("no page server has answered for {:.1?}", state.storage_silence))
        } else {
            Ok(state)
        }
    }

    pub(in crate::node) fn get_run(&self) -> Run {
        self.lock_state().run.clone()
    }

    pub(in crate::node) fn update_run(&self, update: impl FnOnce(&mut Run)) {
        update(&mut self.lock_state().run)
    }

    /// Takes the session that the node has opened. A repeated takeover replaces only that one.
    pub(in crate::node) fn record_fence(&self, writer: WriterId) {
        let state = &mut *self.lock_state();
        state.takeover_count += u64::from(state.run.writer.replace(writer).is_none());
        state.run.fence_condition = state.run.fence_condition.map(|_| FenceCondition::new(writer));
        state.run.serving_deadline =
            self.failover.map(|options| Instant::now() + options.failover_after);
    }

    /// Gives up the run's session, if it has one, so that another node need not wait for its silence.
    pub(super) fn end_run(&self, has_crashed: bool) {
        let state = &mut *self.lock_state();
        let writer = std::mem::take(&mut state.run).writer;
        let resignation = writer.map(|writer| Resignation { writer, has_crashed });
        state.resignation = resignation.or(state.resignation);
        self.reply.send_replace(None);
    }

    /// Keeps the node from being nominated for `duration`.
    pub(super) fn record_failure(&self, error: &ComputeError, duration: Duration) {
        let mut text = error.to_string().replace(char::is_control, " ");
        text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
        self.lock_state().failure = Some((text, Instant::now() + duration));
    }

    /// Returns the first result of `select` for a reply that arrives after the call. It fails if the
    /// leader refuses the reports.
    pub(super) async fn wait_for_directive<T>(
        &self,
        select: impl Fn(Directive) -> Option<T>,
    ) -> Result<T> {
        let mut replies = self.reply.subscribe();
        loop {
            replies.changed().await.expect("the member has the sender");
            let reply = replies.borrow().clone();
            match reply {
                Some(Err(error)) if !error.is_retryable() => return Err(error.into()),
                Some(Ok(reply)) if let Some(result) = select(reply.directive) => return Ok(result),
                _ => {}
            }
        }
    }

    /// Returns once the run's session has ended.
    pub(super) async fn wait_for_replacement(&self) {
        let mut replies = self.reply.subscribe();
        while (self.find_reply().zip(self.get_run().writer))
            .is_none_or(|(reply, writer)| !reply.fence.has_ended(writer))
        {
            replies.changed().await.expect("the member has the sender");
        }
    }

    pub(in crate::node) fn is_shutdown_requested(&self) -> bool {
        self.find_reply().is_some_and(|reply| {
            reply.requests_shutdown && Some(reply.fence.writer) == self.get_run().writer
        })
    }

    /// Returns once a switchover asks the run to shut down.
    pub async fn wait_for_shutdown_request(&self) {
        let mut replies = self.reply.subscribe();
        while !self.is_shutdown_requested() {
            replies.changed().await.expect("the member has the sender");
        }
        tracing::info!("the primary shuts down for a switchover");
    }

    pub(super) fn find_reply(&self) -> Option<NodeReply> {
        self.reply.borrow().clone()?.ok()
    }

    async fn send_reports(self: Arc<Self>, client: Client) {
        let mut warning_time = Instant::now();
        loop {
            let (report, send_time) = (self.build_report(), Instant::now());
            let NodeReport { id, state, .. } = report.clone();
            let result = match (state.writer, self.failover) {
                (None, None) => client.call_leader(&ReadNodeReport { id, state }).await,
                _ => client.call_leader(&report).await,
            };
            match (&result, self.failover, report.state.writer) {
                (Ok(reply), Some(options), Some(writer)) if !reply.fence.has_ended(writer) => {
                    extend_serving_deadline(&self, send_time + options.failover_after)
                }
                (Err(error), Some(_), _) if send_time >= warning_time => {
                    tracing::warn!(%error, "cannot report to the log's leader");
                    warning_time = send_time + WARNING_INTERVAL;
                }
                _ => {}
            }
            if let (Ok(reply), Some(_)) = (&result, report.state.writer) {
                publish_full_worker(&self, reply.full_worker);
            }
            self.reply.send_replace(Some(result));
            let reply_time = Instant::now();
            tokio::time::sleep(REPORT_INTERVAL).await;
            while self.failover.is_none()
                && self.get_run().writer.is_none()
                && reply_time.elapsed() < SLOW_REPORT_INTERVAL
            {
                tokio::time::sleep(REPORT_INTERVAL).await;
            }
        }
    }

    fn build_report(&self) -> NodeReport {
        let MemberState { run, resignation, failure, .. } = &*self.lock_state();
        let failure = failure.as_ref().filter(|(_, end_time)| Instant::now() < *end_time);
        let candidacy = self.failover.map(|FailoverOptions { failover_after, priority }| {
            Candidacy { priority, failover_after, failure: failure.map(|(text, _)| text.clone()) }
        });
        let state = NodeState {
            name: self.name.clone(),
            address: self.address.clone(),
            role: run.find_role(),
            position: run.find_position().unwrap_or_default(),
            hang_duration: run.hang_duration,
            storage_silence: run.storage_reachability.silence,
            storage_uptime: run.storage_reachability.uptime,
            shard_reachability: run.shard_reachability,
            writer: run.writer,
            candidacy,
            accepts_shutdown_request: true,
        };
        NodeReport { id: self.id, state, resignation: *resignation }
    }

    fn lock_state(&self) -> MutexGuard<'_, MemberState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

impl Run {
    /// PostgreSQL itself states whether it accepts connections, and whether it is in recovery.
    pub fn find_role(&self) -> NodeRole {
        let context = self.context.upgrade().filter(|_| self.postmaster_id.is_some());
        let context = context.filter(|context| is_postmaster_ready(&context.data_directory));
        let phase = context.as_ref().map(|context| context.heartbeat.borrow().phase);
        let is_following = context.is_some_and(|context| *context.has_wal_receiver.borrow());
        match (self.role, self.writer, phase) {
            _ if self.is_stopping => NodeRole::Stopping,
            (None, ..) => NodeRole::Waiting,
            (_, Some(_), Some(ServerPhase::Primary)) => NodeRole::Primary,
            (_, Some(_), _) => NodeRole::TakingOver,
            (Some(Role::FixedPosition(_)), _, Some(_)) => NodeRole::FixedPosition,
            _ if is_following => NodeRole::ReadNode,
            _ => NodeRole::Starting,
        }
    }

    fn find_position(&self) -> Option<Position> {
        let context = self.context.upgrade()?;
        let replayed = context.heartbeat.borrow().replayed;
        Some(context.flusher.get_saved_position().unwrap_or(replayed))
    }
}
