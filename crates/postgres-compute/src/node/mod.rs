//! The agent of a compute node: it prepares a disposable data directory, runs PostgreSQL in it, and
//! connects the preloaded library to the cluster.
//!
//! A data directory serves one run. Only logs, the user's files and SLRU segments with the
//! archived checksum carry over to the next. A primary keeps a durable copy of its metadata beside it.

mod archive_watcher;
mod busy_files;
mod catch_up;
mod configuration_check;
mod directory;
mod durable_files;
mod earlier_epoch;
mod failover;
mod file_inventory;
mod flusher;
mod follower;
mod hint_bits;
mod image_demand;
mod lease;
mod listener;
mod metadata_backup;
mod page_cache;
mod page_service;
mod polling;
mod postmaster;
mod previous_server;
mod primary_lease;
mod progress;
mod promotion;
mod promotion_check;
mod publisher;
mod saved_wal_end;
mod service;
mod slot_files;
mod slot_limits;
mod slru_history;
mod state_log;
mod stream_snapshots;
mod tls_fallback;
mod user_files;
mod wal_history;

use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytesize::ByteSize;
pub use failover::{FailoverOptions, Member, MemberStatus, run_automatic_node};
pub(crate) use lease::watch_reader_xmin;
use nix::sys::signal::Signal;
pub use promotion::request_promotion;
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_config::file_access::unrestrict_thread;
use surgepage_format::Position;
use surgepage_postgres::{Lsn, WalIdentity};
use surgepage_postgres_preload::message::{
    PAGE_SOCKET_NAME, REPAIR_START_PATH, SOCKET_NAME, ServerPhase,
};
use surgepage_postgres_preload::page_cache::PageCache;
use surgepage_postgres_process::Installation;
use surgepage_protocol::control::failover::FenceCondition;
use tokio::runtime::Runtime;
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;

use self::archive_watcher::ArchiveWatcher;
use self::catch_up::WalDownload;
use self::directory::{DirectoryOwner, NodeDirectory};
use self::durable_files::DurableFiles;
use self::file_inventory::FileInventory;
use self::flusher::WalFlusher;
use self::lease::ReaderLease;
use self::metadata_backup::MetadataBackup;
use self::postmaster::{Launcher, Postmaster, is_postmaster_ready};
use self::progress::{OutageRetry, StartStep, monitor_start};
use self::publisher::Publisher;
use self::service::Heartbeat;
use self::slot_limits::SlotLimits;
use self::slru_history::SlruHistory;
use self::state_log::StateLog;
use self::user_files::UserFiles;
use crate::control_file::ControlFile;
use crate::error::{ComputeError, Result, refuse};
use crate::replication::sender::Feedback;
use crate::snapshot::{MetadataStore, ShutdownFiles, create_relation_files, run_blocking};

/// What a compute node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Writes, after fencing the previous primary.
    Primary,
    /// Answers read-only queries while it follows the log, and can be promoted.
    ReadNode,
    /// Answers read-only queries as of one position.
    FixedPosition(Position),
}

/// How to start a compute node.
#[derive(Clone, Debug)]
pub struct NodeOptions {
    /// An empty directory, or that of a node that has ended. PostgreSQL's socket is in it.
    pub directory: PathBuf,
    /// What the node does.
    pub role: Role,
    /// PostgreSQL's `listen_addresses`.
    pub listen_addresses: String,
    /// PostgreSQL's port.
    pub port: u16,
    /// Names and values of settings that override the configuration files.
    pub settings: Vec<(String, String)>,
    /// The disk space for cached pages. By default it is the smaller of the machine's memory and a
    /// quarter of the free space in `directory`.
    pub page_cache_size: Option<ByteSize>,
    /// How long the start may take. Without it, the start fails only if it stalls.
    pub timeout: Option<Duration>,
    /// The cluster's configuration file, from which the running node learns a new archive's URL.
    pub config_path: Option<PathBuf>,
    /// Whether a new archive may get the metadata in `directory` although a later primary has run.
    pub accepts_outdated_metadata: bool,
    /// How the cluster knows the node.
    pub member: Arc<Member>,
}

/// What the agent's tasks share.
struct NodeContext {
    member: Arc<Member>,
    promotion_requests: promotion::PromotionRequests,
    client: Client,
    store: MetadataStore,
    identity: WalIdentity,
    data_directory: PathBuf,
    directory_owner: DirectoryOwner,
    page_cache: Option<Arc<PageCache>>,
    flusher: WalFlusher,
    durable_files: DurableFiles,
    state_log: StateLog,
    file_inventory: FileInventory,
    publisher: Mutex<Publisher>,
    archive_watcher: ArchiveWatcher,
    metadata_backup: MetadataBackup,
    /// The start of the WAL that the archive's snapshots need, once the primary has listed them.
    snapshot_wal_start: watch::Sender<Option<Position>>,
    slot_limits: OnceLock<SlotLimits>,
    slru_history: SlruHistory,
    heartbeat: watch::Sender<Heartbeat>,
    /// Whether a read node's WAL receiver has requested WAL.
    has_wal_receiver: watch::Sender<bool>,
    /// The last phase for which `pg_wal` has the retained segments that the node waits for.
    restored_wal_phase: watch::Sender<ServerPhase>,
}

/// A running compute node. Dropping it stops PostgreSQL as a crash would.
pub struct ComputeNode {
    postmaster: Postmaster,
    context: Arc<NodeContext>,
    /// The failure of any task ends the node.
    tasks: JoinSet<Result<()>>,
    start_position: Position,
    /// Whether the node started with the unlogged tables of a clean shutdown.
    has_shutdown_files: bool,
    /// In the control file's order.
    capacity_settings: [u32; 5],
    /// Whether one of them is above its configured value, as the previous primary's was.
    has_raised_settings: bool,
    directory: NodeDirectory,
}

impl ComputeNode {
    /// Creates a runtime with one thread for the node. Its blocking threads use the archive, and so
    /// keep the process's rights.
    pub fn create_runtime() -> std::io::Result<Runtime> {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().on_thread_start(unrestrict_thread).build()
    }

    /// Starts a node, and returns once it accepts connections. It then has every transaction that
    /// was committed before the call, or up to its fixed position. If `stop_request` completes
    /// first, it shuts the node down cleanly and returns `None`.
    ///
    /// Under root, the calling thread keeps only the file rights of PostgreSQL's account. So the
    /// runtime must come from [`Self::create_runtime`].
    pub async fn start(
        config: &ClusterConfig,
        installation: &Installation,
        options: &NodeOptions,
        stop_request: impl Future<Output = ()>,
    ) -> Result<Option<Self>> {
        let progress = watch::Sender::new(StartStep::RestoringFiles);
        let mut stop_request = pin!(stop_request);
        let mut monitor = pin!(monitor_start(&progress, options.timeout));
        let (mut may_repeat, mut retry) = (true, OutageRetry::new("cannot start", options.timeout));
        let mut node = loop {
            let steps = Self::run_start_steps(config, installation, options, &progress, may_repeat);
            tokio::select! {
                result = steps => match result {
                    Ok(Some(node)) => break node,
                    Ok(None) => may_repeat = false,
                    // A candidate makes way for another, and repeats its start later.
                    Err(error) if options.member.failover.is_some() => return Err(error),
                    Err(error) => {
                        retry.handle_error(error).await?;
                        // The next fence must not replace a primary that has started meanwhile.
                        options.member.update_run(|run| run.fence_condition = run.writer.map(FenceCondition::new));
                        progress.send_replace(StartStep::RestoringFiles);
                    }
                },
                error = &mut monitor => return Err(error),
                () = &mut stop_request => return Ok(None),
            }
        };
        tokio::select! {
            result = node.wait_until_ready(options.role, &progress) => match result {
                Err(error) if is_clean_exit(&error) => {
                    node.abandon_start(options.role).await.and(Err(error))
                }
                result => result.map(|()| Some(node)),
            },
            () = stop_request => node.abandon_start(options.role).await.map(|()| None),
            error = monitor => {
                tracing::warn!(%error, "stopping the node");
                if let Err(error) = node.abandon_start(options.role).await {
                    tracing::error!(%error, "the node ends as in a crash, which discards unlogged tables");
                }
                Err(error)
            }
        }
    }

    /// With `may_repeat`, returns `None` if the previous primary has shut down cleanly since the
    /// choice of the snapshot, so that only a new start gets its unlogged tables.
    async fn run_start_steps(
        config: &ClusterConfig,
        installation: &Installation,
        options: &NodeOptions,
        progress: &watch::Sender<StartStep>,
        may_repeat: bool,
    ) -> Result<Option<Self>> {
        let store = MetadataStore::open_lazily(config)?;
        let directory = NodeDirectory::create(&options.directory, &installation.account)?;
        options.member.update_run(|run| (run.role, run.postmaster_id) = (Some(options.role), None));
        options.member.start_reports(config, &directory.path)?;
        let client = Client::with_state_directory(config, &directory.path)?;
        // PostgreSQL's buffers and local files hold the state of one log.
        client.pin_epoch().await?;
        let store = store.follow_log(&client).await?;
        let data_directory = directory.data_directory.clone();
        let user_files = UserFiles {
            cluster_id: config.cluster_id,
            node_directory: directory.path.clone(),
            data_directory: data_directory.clone(),
        };
        // A forced recovery can leave snapshots past the end of the log.
        let position = match options.role {
            Role::FixedPosition(position) => position,
            _ => client.get_saved_position().await?,
        };
        let metadata_backup = MetadataBackup::open(&client, &store, &directory.path).await?;
        metadata_backup
            .populate_empty_archive(&directory, options.accepts_outdated_metadata)
            .await?;
        // The previous run's files stay unless the archive can replace them.
        durable_files::load_state(&store, &store.load_snapshot(position).await?).await?;
        store.select_timeline(&client).await?;
        // This precedes the choice of the snapshot, but incomplete WAL is the more useful error.
        let stream_check = match options.role {
            Role::Primary => store.check_stream_end(position).await,
            _ => Ok(false),
        };
        previous_server::release_sockets(&directory).await?;
        if !file_inventory::appears_intact(&data_directory) {
            user_files.forget_missing_files()?;
        }
        let is_restart = data_directory.exists();
        directory.reset_data_directory()?;
        let cache_size = page_cache::select_size(&directory, options.page_cache_size, is_restart)?;
        let page_cache = page_cache::create_cache(&directory.path, cache_size)?;
        let snapshot = durable_files::restore_files(&store, &user_files, position).await?;
        // Bad options are refused before the current primary is fenced.
        let library_listener = directory.bind_socket(SOCKET_NAME)?;
        let page_listener = directory.bind_socket(PAGE_SOCKET_NAME)?;
        let receiver_listener = directory.bind_socket(follower::SOCKET_NAME)?;
        let promotion_listener = directory.bind_socket(promotion::SOCKET_NAME)?;
        let mut launcher =
            Launcher::prepare(installation, &directory, options, config.enable_test_features)?;

        let (heartbeat, restored_wal_phase) = Default::default();
        let (identity, follows_stock_server) =
            (snapshot.identity, !store.is_compute_snapshot(&snapshot));
        let slru_history = SlruHistory::new(&store, &data_directory, &snapshot.files);
        let file_inventory = FileInventory::open(&data_directory, &snapshot)?;
        let publisher = Publisher::new(&store, &snapshot.files).await?.into();
        let (promotion_requests, nominations) = promotion::PromotionRequests::create();
        let context = Arc::new(NodeContext {
            member: options.member.clone(),
            promotion_requests,
            client,
            store,
            identity,
            data_directory,
            directory_owner: directory.owner.clone(),
            page_cache,
            flusher: WalFlusher::create()?,
            durable_files: DurableFiles::new(user_files, launcher.clone())?,
            state_log: StateLog::default(),
            file_inventory,
            publisher,
            archive_watcher: ArchiveWatcher::new(config, options.config_path.clone()),
            metadata_backup,
            snapshot_wal_start: watch::Sender::new(None),
            slot_limits: OnceLock::new(),
            slru_history,
            heartbeat,
            has_wal_receiver: watch::Sender::new(false),
            restored_wal_phase,
        });
        options.member.update_run(|run| run.context = Arc::downgrade(&context));
        let mut tasks = JoinSet::new();
        let client = context.client.clone();
        tasks.spawn(async move { Err(client.wait_for_epoch_end().await.into()) });
        let start_download = async {
            let mut download = WalDownload::start(&context, snapshot.redo_start, progress).await?;
            if options.role == Role::Primary {
                download.download_wal(position, Position::MAX).await?;
                download.summary.check_completeness()?;
                stream_check?;
            }
            Ok(download)
        };
        let dry_run_launcher = launcher.clone();
        let ((), mut settings, mut download) = tokio::try_join!(
            create_relation_files(&context.data_directory, &snapshot.files),
            run_blocking(move || dry_run_launcher.perform_dry_run()),
            start_download,
        )?;
        // Summaries outlast the setting, and only the archive may have their WAL by now.
        if settings.get_value::<String>("summarize_wal")? == "on" {
            wal_history::restore_summary_segment(&context, snapshot.redo_start).await?;
        }
        let _ = context.slot_limits.set(SlotLimits::new(&settings)?);
        tasks.spawn(catch_up::restore_free_space_maps(context.clone(), position));
        if options.role == Role::Primary {
            progress.send_replace(StartStep::RestoringFiles);
            context.slru_history.restore_before_takeover().await?;
            progress.send_replace(StartStep::Fencing);
        }
        let target = find_catch_up_target(&context, options.role).await?;
        if options.role == Role::Primary {
            let newest_snapshot = context.store.load_snapshot(target).await?;
            if let Some(files) = newest_snapshot.shutdown
                && newest_snapshot.redo_start > snapshot.redo_start
            {
                if may_repeat {
                    return Ok(None);
                }
                if files.log_end == target {
                    ShutdownFiles::refuse_start("the last shutdown's snapshot is unusable")?;
                }
            }
            if let Some(files) = snapshot.shutdown {
                files.restore(&context.store, &context.data_directory, target).await?;
            }
        }
        let has_shutdown_files = ControlFile::read(&context.data_directory)?.is_shut_down();
        let feedback = watch::Sender::new(Feedback { flushed: target, replayed: target, xmin: 0 });
        if options.role != Role::Primary {
            let is_fixed = options.role != Role::ReadNode;
            if let Some(lease) = ReaderLease::acquire(&context.client, target, is_fixed).await? {
                tasks.spawn(lease.keep_renewed(context.clone(), feedback.subscribe()));
            }
        }
        let start_position = download.download_wal(target, target).await?;
        if options.role == Role::Primary {
            download.summary.check_completeness()?;
            if !has_shutdown_files
                && let Some(start) = download.summary.final_shutdown
                && publisher::record_last_shutdown(&context, start..target).await?
            {
                if may_repeat {
                    return Ok(None);
                }
                ShutdownFiles::refuse_start("the last shutdown's snapshot is unusable")?;
            }
        }
        download.prepare_recovery(options.role, &snapshot.files)?;
        let has_minimal_level = download.summary.has_minimal_level;
        // The takeover has merged the previous primary's last edits.
        if options.role == Role::Primary {
            launcher.add_library_setting()?;
            launcher.select_access_files()?;
        }
        launcher.select_tls_files()?;
        let minimums = download.list_minimum_settings(options.role)?;
        if options.role == Role::Primary && minimums.iter().any(|(_, minimum)| *minimum > 0) {
            settings = launcher.perform_dry_run()?;
        }
        let capacity_settings = launcher.raise_settings(&settings, minimums)?;
        let has_raised_settings = minimums.iter().any(|(name, minimum)| {
            settings.get_value(name).is_ok_and(|value: u32| value < *minimum)
        });
        drop(download);

        tasks.spawn(page_service::serve_pages(page_listener, context.clone()));
        tasks.spawn(service::serve_library(library_listener, context.clone()));
        if options.role == Role::ReadNode {
            tasks.spawn(follower::serve_wal_receiver(
                receiver_listener,
                context.clone(),
                target,
                has_minimal_level,
                feedback.clone(),
            ));
        }
        if let Some(cache) = context.page_cache.clone() {
            // A node at a fixed position may read from the archive, where each page is a request.
            if !matches!(options.role, Role::FixedPosition(_)) {
                page_cache::allow_warm_up(&cache, &snapshot.files);
            }
            tasks.spawn(page_cache::protect_free_space(cache, directory.path.clone()));
        }
        let postmaster = launcher.spawn_postmaster(target, &context)?;
        options.member.update_run(|run| run.postmaster_id = Some(postmaster.id));
        let socket_path = directory.path.join(format!(".s.PGSQL.{}", options.port));
        tasks.spawn(failover::monitor_server(context.clone(), socket_path));
        tasks.spawn(failover::exchange_hot_pages(context.clone()));
        let promoter = promotion::Promoter {
            context: context.clone(),
            role: options.role,
            feedback: feedback.subscribe(),
            postmaster_id: postmaster.id,
            settings_check: Default::default(),
            tracks_commit_timestamps: settings.get_value::<String>("track_commit_timestamp")?
                == "on",
            capacity_settings,
            has_raised_settings,
        };
        tasks.spawn(promoter.serve_requests(promotion_listener, nominations));
        tasks.spawn(durable_files::save_edits(context.clone()));
        if options.role == Role::ReadNode && follows_stock_server {
            tasks.spawn(stream_snapshots::publish_restartpoints(context.clone()));
        }
        tasks.spawn(state_log::upload_states(context.clone()));
        tasks.spawn(publisher::publish_checkpoints(context.clone()));
        tasks.spawn(file_inventory::check_periodically(context.clone()));
        tasks.spawn(archive_watcher::watch_archive(context.clone()));
        tasks.spawn(metadata_backup::copy_saved_wal(context.clone()));
        tasks.spawn(flusher::run_flushes(context.clone()));
        tasks.spawn(flusher::poll_during_flushes(context.clone()));
        tasks.spawn(flusher::detect_other_writer(context.clone()));
        tasks.spawn(wal_history::restore_retained_segments(context.clone()));
        tasks.spawn(wal_history::pin_retained_wal(context.clone()));
        tasks.spawn(slru_history::restore_old_segments(context.clone()));

        Ok(Some(Self {
            postmaster,
            context,
            tasks,
            start_position,
            has_shutdown_files,
            capacity_settings,
            has_raised_settings,
            directory,
        }))
    }

    /// Ends a node that has not reported that it is ready. A primary shuts down cleanly if it has,
    /// or its clients may have written, files that a crash would discard.
    async fn abandon_start(mut self, role: Role) -> Result<()> {
        let data_directory = &self.context.data_directory;
        // A postmaster that got a signal of its own no longer reports that it is ready.
        let has_opened = is_postmaster_ready(data_directory)
            || self.context.heartbeat.borrow().phase == ServerPhase::Primary;
        if role != Role::Primary || !(self.has_shutdown_files || has_opened) {
            return Ok(());
        }
        tracing::warn!(
            "waiting for a clean shutdown, which keeps unlogged tables; a second signal skips it"
        );
        tokio::select! {
            Err(error) = wait_for_failure(&mut self.tasks) => return Err(error),
            result = self.postmaster.wait_until_ready(data_directory) => match result {
                Err(error) if is_clean_exit(&error) && !self.may_have_unlogged_repairs()? => {}
                result => result?,
            },
        }
        self.request_shutdown();
        self.wait_for_exit().await
    }

    /// Returns whether the node started from a stock server's snapshot, and may not have logged the
    /// pages that its WAL omits. A newer snapshot would keep the next primary from repairing them.
    fn may_have_unlogged_repairs(&self) -> Result<bool> {
        Ok(self.context.heartbeat.borrow().phase != ServerPhase::Primary
            && self.context.data_directory.join(REPAIR_START_PATH).try_exists()?)
    }

    async fn wait_until_ready(
        &mut self,
        role: Role,
        progress: &watch::Sender<StartStep>,
    ) -> Result<()> {
        let phase = if role == Role::Primary { ServerPhase::Primary } else { ServerPhase::Standby };
        let wait_for_server = async {
            let (mut heartbeats, end) = (self.context.heartbeat.subscribe(), self.start_position);
            loop {
                let position = heartbeats.borrow().replayed.min(end);
                progress.send_replace(StartStep::ReplayingWal { position, end });
                tokio::select! {
                    result = self.postmaster.wait_until_ready(&self.context.data_directory) => break result?,
                    _ = heartbeats.changed() => {}
                }
            }
            if role == Role::ReadNode {
                progress.send_replace(StartStep::ConnectingWalReceiver);
                let mut has_wal_receiver = self.context.has_wal_receiver.subscribe();
                tokio::select! {
                    _ = has_wal_receiver.wait_for(|has_receiver| *has_receiver) => {}
                    result = self.postmaster.wait_for_exit() => {
                        result?;
                        refuse!("PostgreSQL has shut down before its WAL receiver connected");
                    }
                }
            }
            progress.send_replace(StartStep::RestoringRetainedWal);
            tokio::select! {
                result = wal_history::wait_for_retained_segments(&self.context, phase) => result,
                result = self.postmaster.wait_for_exit() => result,
            }
        };
        tokio::select! {
            biased;
            Err(error) = wait_for_failure(&mut self.tasks) => return Err(error),
            result = wait_for_server => result?,
        }
        // The end of recovery writes a checkpoint record.
        if role == Role::Primary && self.context.flusher.get_saved_position().is_none() {
            refuse!(
                "this build of PostgreSQL syncs its WAL in a way that surgepage cannot intercept"
            );
        }
        Ok(())
    }

    /// Returns the end of the WAL that the node replayed before it accepted connections.
    pub fn get_start_position(&self) -> Position {
        self.start_position
    }

    /// Returns the directory of PostgreSQL's socket.
    pub fn get_socket_directory(&self) -> &std::path::Path {
        &self.directory.path
    }

    /// Ends a node whose [`Self::wait_for_exit`] has failed. Returns whether it was no primary and
    /// the pages at its position are gone, as after a pause that outlasted its lease and `history`.
    pub async fn stop_and_check_expiry(self) -> bool {
        let (client, is_primary) =
            (self.context.client.clone(), self.context.flusher.get_saved_position().is_some());
        let position = self.context.heartbeat.borrow().read_position.max(self.start_position);
        drop(self);
        !is_primary && lease::is_position_expired(&client, position).await
    }

    /// Starts a fast shutdown, which [`Self::wait_for_exit`] completes.
    pub fn request_shutdown(&self) {
        self.context.member.update_run(|run| run.is_stopping = true);
        self.postmaster.send_signal(Signal::SIGINT);
    }

    /// Serves PostgreSQL until it exits. It is cancel-safe.
    pub async fn wait_for_exit(&mut self) -> Result<()> {
        tokio::select! {
            biased;
            Err(error) = wait_for_failure(&mut self.tasks) => return Err(error),
            result = self.postmaster.wait_for_exit() => result?,
        }
        self.context.member.update_run(|run| run.is_stopping = true);
        self.tasks.shutdown().await;
        // An immediate shutdown has the exit status of a clean one.
        if ControlFile::read(&self.context.data_directory).is_ok_and(|file| file.is_in_production())
        {
            refuse!("PostgreSQL has ended without a shutdown checkpoint; its log is above");
        }
        publisher::publish_shutdown_checkpoint(&self.context).await?;
        self.context.flusher.close_writer().await;
        Ok(())
    }
}

/// Returns whether `error` reports that PostgreSQL has shut down cleanly before it was ready.
fn is_clean_exit(error: &ComputeError) -> bool {
    matches!(error, ComputeError::PostgresExited(status) if status.success())
}

/// Returns how far the node replays before it opens. A primary fences the previous one here.
async fn find_catch_up_target(context: &NodeContext, role: Role) -> Result<Position> {
    if role == Role::Primary {
        return retry_takeover(context).await;
    }
    let log_end = context.client.get_saved_position().await?;
    match role {
        Role::FixedPosition(position) if position > log_end => {
            refuse!("LSN {} is past the end of the log, at {}", Lsn(position), Lsn(log_end))
        }
        Role::FixedPosition(position) => Ok(position),
        _ => Ok(log_end),
    }
}

/// Repeats a takeover whose call to the log has timed out. Such a call may have fenced the previous
/// primary, so a failure would leave the cluster without one.
async fn retry_takeover(context: &NodeContext) -> Result<Position> {
    let mut retry = OutageRetry::new("cannot fence the previous primary", None);
    loop {
        match durable_files::take_over(context).await {
            Err(error) => match retry.handle_error(error).await {
                // Only a candidate waits for this outage again.
                Err(error) if error.is_transient() && context.member.failover.is_none() => {
                    refuse!("cannot take over: {error}")
                }
                result => result?,
            },
            result => return result,
        }
    }
}

/// Returns the first failure of `tasks`, or success once all have ended.
async fn wait_for_failure(tasks: &mut JoinSet<Result<()>>) -> Result<()> {
    while let Some(result) = tasks.join_next().await {
        result.map_err(std::io::Error::from)??;
    }
    Ok(())
}
