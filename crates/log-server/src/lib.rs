//! Runs one [`surgepage_log::Replica`] on real sockets, files and time.
//!
//! The replica sits behind one mutex. Whichever thread has an input steps it and queues its
//! output, so no input waits for a thread switch. There is one thread each for requests, the traffic
//! between replicas, the segments, the replies of a commit, and the subscribers.

mod append_queue;
mod archive;
mod archive_link;
mod connection;
mod disk;
mod driver;
mod feed_trees;
mod fixed_settings;
mod forwarding;
mod gate_record;
mod handle;
mod import_record;
mod legacy_location;
mod maintenance;
mod mark_file;
mod offline;
mod oversized_batches;
mod peer;
mod placement;
mod reachability;
mod reader_limits;
mod repair;
mod shard_map_cache;
mod shard_maps;
mod startup;
mod subscription;
mod threads;
mod timers;
mod warnings;
mod witness;
mod writer;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use surgepage_config::ClusterConfig;
use surgepage_disk::DirectoryError;
use surgepage_format::{Position, RecordFormat};
use surgepage_log::storage::StorageError;
use surgepage_log::{Limits, Replica};
use surgepage_protocol::{NodeId, ReplicaId};
use surgepage_transport::Listener;
use tokio::signal::unix::{SignalKind, signal};
use uuid::Uuid;

pub use handle::LogHandle;
pub use mark_file::get_mark_path;
pub use offline::OfflineLog;
pub use witness::get_witness_path;

/// Only copies of a large batch reach this size. The heap does not retain them.
const LARGE_BLOCK_BYTES: i32 = 8 << 20;

const UPLOAD_THREAD_COUNT: usize = 2;

/// The longest that a leader delays its exit to hand over.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);

/// The reason why a log server could not start or had to stop.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum LogServerError {
    #[error("the configuration has no [[log_replica]] with id {0}")]
    UnknownReplica(ReplicaId),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error("the log was created with {stored}, which cannot change to {configured}")]
    ChangedSetting { stored: String, configured: String },
    #[error(
        "copies cannot fall to 1 with no_archive, because the log has begun to be trimmed: one \
         lost disk would lose saved records; restore the earlier value"
    )]
    LastCopy,
    #[error(
        "the cluster began with imported pages, which are in no log: with no_archive, every node \
         needs is_imported = true"
    )]
    UndeclaredImport,
    #[error("data directory {path}: {reason}")]
    Damaged { path: PathBuf, reason: String },
    #[error("cannot open the log: {0}")]
    Recovery(#[from] StorageError),
    #[error("a log write or sync failed; check the disk and restart this replica: {0}")]
    Write(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Runs the replica `id` until SIGTERM or SIGINT, on which a leader first hands over.
pub fn run(
    config: ClusterConfig,
    id: ReplicaId,
    format: Arc<dyn RecordFormat>,
) -> Result<(), LogServerError> {
    run_accepting_loss(config, id, format, None)
}

/// Like [`run`], but a log that is missing exactly up to `accepted_start` counts as trimmed.
pub fn run_accepting_loss(
    config: ClusterConfig,
    id: ReplicaId,
    format: Arc<dyn RecordFormat>,
    accepted_start: Option<Position>,
) -> Result<(), LogServerError> {
    let config = ClusterConfig { is_node_process: true, ..config };
    surgepage_disk::limit_heap_retention(LARGE_BLOCK_BYTES);
    let runtime = threads::build_network_runtime(&config)?;
    let result = runtime.block_on(serve_replica(Arc::new(config), id, format, accepted_start));
    runtime.shutdown_background();
    result
}

async fn serve_replica(
    config: Arc<ClusterConfig>,
    id: ReplicaId,
    format: Arc<dyn RecordFormat>,
    accepted_start: Option<Position>,
) -> Result<(), LogServerError> {
    let mut terminate_signal = signal(SignalKind::terminate())?;
    let mut interrupt_signal = signal(SignalKind::interrupt())?;
    let disk = Arc::new(disk::FileDisk::open(&config, id)?);
    import_record::check_import_record(&disk.directory, &config)?;
    let stored_gate = gate_record::StoredGate::read(&disk.directory, &config)?;

    let limits = Limits::default();
    let (writer_seed, replica_seed) = Uuid::new_v4().as_u64_pair();
    let (storage, recovered, segment_writer) =
        startup::open_log(&config, id, &disk, stored_gate.get_table(), accepted_start, writer_seed)
            .await?;
    let damage = recovered.damage;
    let listener = Listener::bind(&config, NodeId::LogReplica(id)).await?;
    let (log_end, disk_trust) = (recovered.get_end().position.0, recovered.vote.trust);
    tracing::info!(%id, log_end, ?disk_trust, "log replica started");

    let mut replica =
        Replica::new(config.clone(), id, format.clone(), limits, recovered, replica_seed);
    startup::check_copy_count(&config, &storage, &replica)?;
    stored_gate.restore_gate(&disk.directory, &config, &mut replica);
    let (write_sender, write_receiver) = std::sync::mpsc::channel();
    let handle = LogHandle::new(config, format, disk, storage, replica, write_sender)?;
    witness::start_witness(&handle)?;
    let writer_failure = writer::spawn_writer(handle.clone(), segment_writer, write_receiver)?;
    damage.into_iter().for_each(|damage| startup::report_damage(&handle, damage));
    let peer_runtime = peer::spawn_peer_thread(&handle)?;
    tokio::spawn(timers::run_timers(handle.clone()));
    threads::spawn_runtime_thread("log-replies")?.spawn(handle.clone().flush_replies());
    tokio::spawn(gate_record::store_records(handle.clone()));
    tokio::spawn(warnings::sample_warnings(handle.clone()));
    tokio::spawn(oversized_batches::measure_oversized_batches(handle.clone()));
    tokio::spawn(repair::run_scrub(handle.clone()));
    spawn_background_thread(handle.clone())?;
    let subscriptions = subscription::Subscriptions::spawn(handle.clone())?;
    tokio::spawn(connection::accept_connections(listener, subscriptions, peer_runtime));

    tokio::select! {
        Ok(error) = writer_failure => return Err(LogServerError::Write(error)),
        error = maintenance::run_maintenance(&handle) => return Err(LogServerError::Write(error)),
        _ = terminate_signal.recv() => {}
        _ = interrupt_signal.recv() => {}
    }
    // After the timeout, the other replicas elect a leader by themselves.
    let _ = tokio::time::timeout(HANDOVER_TIMEOUT, timers::hand_over_leadership(&handle)).await;
    tracing::info!(%id, "log replica stopped");
    Ok(())
}

/// Starts archiving and placement, whose steps are too long for the network threads.
fn spawn_background_thread(handle: LogHandle) -> io::Result<()> {
    // The workers hash and send the segments, while the thread below fills the next one.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(UPLOAD_THREAD_COUNT)
        .thread_name("log-upload")
        .enable_all()
        .build()?;
    let run_tasks = async move {
        let run_archive = async {
            if let Some(config) = &handle.get_config().archive {
                archive::run_archive(&handle, config).await;
            }
        };
        tokio::join!(run_archive, placement::run_placement(&handle))
    };
    std::thread::Builder::new()
        .name("log-archive".into())
        .spawn(move || runtime.block_on(run_tasks))?;
    Ok(())
}
