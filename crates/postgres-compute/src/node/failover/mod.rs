//! Runs a node whose role the log's leader decides: a read node that takes over when it is
//! nominated, and that starts again as a read node after any failure or after its replacement.

mod full_cluster;
mod health;
mod hot_pages;
mod member;

use std::io;
use std::time::Duration;

pub(super) use health::monitor_server;
pub(super) use hot_pages::exchange_hot_pages;
pub use member::{FailoverOptions, Member, MemberStatus};
use surgepage_config::ClusterConfig;
use surgepage_postgres::Lsn;
use surgepage_postgres_process::Installation;
use surgepage_protocol::WriterId;
use surgepage_protocol::backoff::Backoff;
use surgepage_protocol::control::failover::{Directive, FenceCondition, MAX_HANG_DURATION};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::directory::NodeDirectory;
use super::postmaster::is_postmaster_ready;
use super::promotion::is_fence_refusal;
use super::promotion_check::check_capacity;
use super::{ComputeNode, NodeContext, NodeOptions, Role};
use crate::error::{ComputeError, Result, refuse};
use crate::snapshot::MetadataStore;

/// The delay before a node that has failed to start or to take over tries again.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Why a run of PostgreSQL has ended without a failure.
enum RunOutcome {
    Stopped,
    /// PostgreSQL has shut down without a request of the agent.
    Exited,
    /// The node has lost its session, or has given it up for a switchover.
    Replaced,
    /// The node is nominated, but only a start as the primary keeps everything or applies its settings.
    Nominated(FenceCondition),
}

struct Supervisor<'a, OnReady> {
    config: &'a ClusterConfig,
    installation: &'a Installation,
    options: &'a NodeOptions,
    stop_request: watch::Receiver<bool>,
    /// Present until the node has been ready once.
    on_ready: Option<OnReady>,
    backoff: Backoff,
    /// The session that the node has last tried to replace by a start as the primary.
    last_replaced_writer: Option<WriterId>,
}

/// Runs a node with [`FailoverOptions`] until `stop_request` is true, and shuts it down cleanly.
/// `options.role` is ignored. It calls `on_ready` when the node first accepts connections. Only a
/// failure before that, as for a bad option, ends it.
pub async fn run_automatic_node(
    config: &ClusterConfig,
    installation: &Installation,
    options: &NodeOptions,
    stop_request: watch::Receiver<bool>,
    on_ready: impl FnOnce(&ComputeNode, Role) -> io::Result<()>,
) -> Result<()> {
    MetadataStore::open_lazily(config)?;
    let directory = NodeDirectory::create(&options.directory, &installation.account)?;
    options.member.start_reports(config, &directory.path)?;
    drop(directory);
    let (on_ready, backoff, last_replaced_writer) = (Some(on_ready), RETRY_BACKOFF, None);
    Supervisor {
        config,
        installation,
        options,
        stop_request,
        on_ready,
        backoff,
        last_replaced_writer,
    }
    .supervise()
    .await
}

impl<OnReady: FnOnce(&ComputeNode, Role) -> io::Result<()>> Supervisor<'_, OnReady> {
    async fn supervise(mut self) -> Result<()> {
        let (member, mut nomination, mut delay) = (&self.options.member, None, Duration::ZERO);
        let mut must_follow = false;
        loop {
            if !std::mem::take(&mut must_follow) && nomination.is_none() {
                tokio::select! {
                    result = self.wait_for_role(std::mem::take(&mut delay)) => nomination = result?,
                    () = self.wait_for_stop() => return Ok(()),
                }
            }
            let mut has_opened = false;
            let result = self.run_server(nomination.take(), &mut has_opened).await;
            // PostgreSQL exits with this status after the crash of one of its processes.
            let has_crashed = matches!(&result, Err(ComputeError::PostgresExited(status)) if status.code() == Some(1));
            member.end_run(has_crashed);
            match result {
                Ok(RunOutcome::Stopped) => return Ok(()),
                result if *self.stop_request.borrow() => return result.map(drop),
                Ok(RunOutcome::Nominated(condition)) => nomination = Some(condition),
                Ok(RunOutcome::Exited) => {
                    tracing::warn!("PostgreSQL has shut down, and starts again")
                }
                Ok(RunOutcome::Replaced) => tracing::warn!("another node has taken over"),
                // The node can follow the stock server meanwhile.
                Err(error @ ComputeError::StockServerMayRun(_)) if !has_opened => {
                    tracing::warn!(%error, "the node starts as a read node");
                    member.record_failure(&error, self.backoff.take_delay());
                    must_follow = true;
                }
                Err(error) if has_opened || is_fence_refusal(&error) => {
                    tracing::warn!(%error, "the node has stopped, and starts again")
                }
                Err(error) if self.on_ready.is_some() && !error.is_transient() => {
                    return Err(error);
                }
                Err(error) => {
                    delay = self.backoff.take_delay();
                    tracing::error!(%error, ?delay, "the node cannot start; retrying");
                    member.record_failure(&error, delay);
                }
            }
        }
    }

    /// Returns the node's nomination, or `None` if it starts as a read node.
    async fn wait_for_role(&self, delay: Duration) -> Result<Option<FenceCondition>> {
        let wait_for_directive = || {
            self.options.member.wait_for_directive(|directive| match directive {
                Directive::Wait => None,
                Directive::Follow => Some(None),
                Directive::TakeOver(condition) => Some(Some(condition)),
            })
        };
        sleep(delay).await;
        if self.on_ready.is_some() {
            let limit = self.options.timeout.unwrap_or(Duration::MAX);
            let Ok(result) = timeout(limit, wait_for_directive()).await else {
                refuse!(
                    "the log's leader did not give the node a role within {limit:?} (see --timeout)"
                );
            };
            return result;
        }
        loop {
            if let Ok(nomination) = wait_for_directive().await {
                return Ok(nomination);
            }
        }
    }

    async fn wait_for_stop(&self) {
        let _ = self.stop_request.clone().wait_for(|is_requested| *is_requested).await;
    }

    async fn run_server(
        &mut self,
        nomination: Option<FenceCondition>,
        has_opened: &mut bool,
    ) -> Result<RunOutcome> {
        let (member, role) =
            (&self.options.member, nomination.map_or(Role::ReadNode, |_| Role::Primary));
        let options = NodeOptions { role, ..self.options.clone() };
        member.update_run(|run| run.fence_condition = nomination);
        let previous_attempt = self.last_replaced_writer;
        if let Some(condition) = nomination {
            self.last_replaced_writer = Some(condition.replaced_writer);
        }
        let start =
            ComputeNode::start(self.config, self.installation, &options, self.wait_for_stop());
        let node = tokio::select! {
            node = start => node,
            () = member.wait_for_replacement() => return Ok(RunOutcome::Replaced),
        };
        // A start that has got as far as its fence had sufficient settings, and can help again.
        if node.as_ref().is_err_and(is_fence_refusal) {
            self.last_replaced_writer = previous_attempt;
        }
        let Some(mut node) = node? else { return Ok(RunOutcome::Stopped) };
        (*has_opened, self.backoff) = (true, RETRY_BACKOFF);
        tracing::info!(?role, "the node is ready");
        self.on_ready.take().map_or(Ok(()), |on_ready| on_ready(&node, role))?;
        let (context, capacity_settings) = (node.context.clone(), node.capacity_settings);
        let has_raised_settings = node.has_raised_settings;
        let outcome = tokio::select! {
            biased;
            () = self.wait_for_stop() => RunOutcome::Stopped,
            result = node.wait_for_exit() => return result.map(|()| RunOutcome::Exited),
            () = member.wait_for_replacement() => return Ok(RunOutcome::Replaced),
            () = member.wait_for_shutdown_request() => RunOutcome::Replaced,
            Err(error) = watch_server(&context, capacity_settings) => return Err(error),
            Some(condition) = self.promote_when_nominated(&context, has_raised_settings) => {
                return Ok(RunOutcome::Nominated(condition));
            }
        };
        node.request_shutdown();
        tokio::select! {
            biased;
            result = node.wait_for_exit() => result?,
            // The shutdown has taken longer than `failover_after`, as with a silent archive.
            () = member.wait_for_replacement() => {}
        }
        Ok(outcome)
    }

    /// Returns `None` once the node has a session, or the nomination for which it must start anew.
    async fn promote_when_nominated(
        &self,
        context: &NodeContext,
        has_raised_settings: bool,
    ) -> Option<FenceCondition> {
        let (member, mut backoff) = (&self.options.member, RETRY_BACKOFF);
        while member.get_run().writer.is_none() {
            let nomination = member.wait_for_directive(|directive| match directive {
                Directive::TakeOver(condition) => Some(condition),
                _ => None,
            });
            let Ok(condition) = nomination.await else { continue };
            tracing::info!(replaced_writer = %condition.replaced_writer, "the node is nominated");
            let result = match prefers_start(context, has_raised_settings).await {
                Ok(true) => return Some(condition),
                Ok(false) => context.promotion_requests.promote_nominee(condition).await,
                Err(error) => Err(error),
            };
            match result {
                Ok(log_end) => tracing::info!(lsn = %Lsn(log_end), "the node is the primary"),
                // The configuration may have changed since the node started. One attempt shows that.
                Err(error @ ComputeError::InsufficientSetting(_))
                    if self.last_replaced_writer != Some(condition.replaced_writer) =>
                {
                    tracing::warn!(%error, "the node starts again to apply its configuration");
                    return Some(condition);
                }
                Err(error @ ComputeError::ReplayStalled(_)) => {
                    tracing::warn!(%error, "the node starts again to take over");
                    return Some(condition);
                }
                Err(error) if is_fence_refusal(&error) => {
                    tracing::info!(%error, "the node stays a read node")
                }
                Err(error) => {
                    let delay = backoff.take_delay();
                    tracing::error!(%error, ?delay, "the node cannot take over");
                    member.record_failure(&error, delay);
                    sleep(delay).await;
                }
            }
        }
        None
    }
}

/// Fails once only a restart helps: PostgreSQL hangs, or needs higher `capacity_settings` to replay.
async fn watch_server(context: &NodeContext, capacity_settings: [u32; 5]) -> Result<()> {
    let NodeContext { member, data_directory, .. } = context;
    let hang_timeout = member.failover.map_or(Duration::MAX, |options| options.failover_after);
    let mut stop_duration = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        let run = member.get_run();
        if run.writer.is_none() {
            check_capacity(data_directory, capacity_settings)?;
        }
        // The leader takes the commits of open sessions for signs of life, because a postmaster can
        // be slow under load. One that is stopped accepts no connection however long it is given.
        let is_stopped = run.writer.and(run.postmaster_id).is_some_and(health::is_process_stopped);
        stop_duration = is_stopped
            .then(|| stop_duration.map_or(Duration::ZERO, |duration| duration + CHECK_INTERVAL));
        if stop_duration >= Some(hang_timeout)
            && member.find_reply().is_some_and(|reply| reply.has_successor)
        {
            refuse!("the postmaster has been stopped for {hang_timeout:?}");
        }
        if run.hang_duration >= hang_timeout.max(MAX_HANG_DURATION)
            && is_postmaster_ready(data_directory)
        {
            refuse!("PostgreSQL has not answered for {:.0?}", run.hang_duration);
        }
    }
}

/// Returns whether the log ends with a shutdown, and a promotion would discard its unlogged relations
/// or a stock server's files, or would keep settings that the configuration has lowered.
async fn prefers_start(context: &NodeContext, has_raised_settings: bool) -> Result<bool> {
    let store = &context.store;
    let record = store.read_complete_record().await?;
    if record.is_some_and(|record| !record.snapshots[0].1.has_shutdown_files) {
        return Ok(false);
    }
    let log_end = context.client.get_saved_position().await?;
    // A start that would be refused must not end the read node's sessions.
    store.check_requested_stream_end(log_end).await?;
    let snapshot = store.load_snapshot(log_end).await?;
    let has_unlogged_relation = snapshot.files.keys().any(|path| path.ends_with("_init"));
    Ok(snapshot.shutdown.as_ref().is_some_and(|files| files.log_end == log_end)
        && (has_raised_settings || has_unlogged_relation || !store.is_compute_snapshot(&snapshot)))
}
