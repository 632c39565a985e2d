//! Starts a worker's thread and its tasks.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use rustix::thread::{CpuSet, sched_setaffinity};
use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_store::{StoreConfig, StoreOwner};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_local};

use super::commits::CommitPacer;
use super::connection::serve_connection;
use super::disk_space::DiskSpaceMonitor;
use super::handle::{Mailbox, Message};
use super::lineage::{drop_shards_without_origin, recover_lineage};
use super::progress::report_progress;
use super::readiness::Readiness;
use super::replay::ReplayDriver;
use super::scheduler::run_scheduler;
use super::scrub::Scrubber;
use super::store_io::StoreIo;
use super::subscription::follow_log;
use super::{Assignment, LogState, Worker, WorkerCell};
use crate::ServerError;
use crate::layout::get_store_path;
use crate::memory::MemoryGovernor;
use crate::reads::ReadQueue;
use crate::server::Server;
use crate::store_files::open_store;

/// Starts the worker of `mailbox`. It runs until the process ends, or sends `failures` its error.
pub(crate) fn spawn_worker(
    server: Arc<Server>,
    mailbox: Mailbox,
    failures: mpsc::Sender<ServerError>,
) -> io::Result<()> {
    let builder = std::thread::Builder::new().name(format!("worker-{}", mailbox.id.index));
    builder.spawn(move || {
        if let Err(error) = run_worker(server, mailbox) {
            let _ = failures.try_send(error);
        }
    })?;
    Ok(())
}

fn run_worker(server: Arc<Server>, mailbox: Mailbox) -> Result<(), ServerError> {
    if let Some(&cpu) = server.own_config.cpus.get(usize::from(mailbox.id.index)) {
        pin_thread(cpu).map_err(|error| {
            ServerError::Config(format!("cannot pin {} to CPU {cpu}: {error}", mailbox.id))
        })?;
    }
    let runtime = Builder::new_current_thread().enable_all().build_local(LocalOptions::default())?;
    runtime.block_on(async {
        let client = server.client.create_sibling();
        let cell = Rc::new(WorkerCell::new(open_worker(server, mailbox.id)?));
        let mut tasks = JoinSet::new();
        tasks.spawn_local(follow_log(cell.clone()));
        tasks.spawn_local(report_progress(cell.clone(), client));
        tasks.spawn_local(receive_messages(cell.clone(), mailbox));
        tokio::select! {
            result = spawn_local(run_scheduler(cell)) => result.map_err(io::Error::from)?,
            Some(result) = tasks.join_next() => Ok(result.map_err(io::Error::from)?),
        }
    })
}

fn pin_thread(cpu: usize) -> io::Result<()> {
    if cpu >= CpuSet::MAX_CPU {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    let mut cpus = CpuSet::new();
    cpus.set(cpu);
    Ok(sched_setaffinity(None, &cpus)?)
}

fn open_worker(server: Arc<Server>, id: WorkerId) -> Result<Worker, ServerError> {
    let config = &server.config;
    let path = get_store_path(server.directory.get_path(), id.index);
    let store_config = StoreConfig {
        owner: StoreOwner { cluster_id: config.cluster_id, worker: id },
        // A larger seed would lengthen every address in a checkpoint.
        checksum_seed: fastrand::u32(..),
        ..StoreConfig::new(config.shard_count, config.start_position, server.memory.store_bytes)
    };
    let start = Instant::now();
    let (mut store, files, rebuild_reason) = open_store(&path, store_config, &server.format)
        .map_err(|error| ServerError::Open { path, error })?;
    let (now, positions) = (Instant::now(), store.get_positions());
    tracing::info!(worker = id.index, %positions.received, %positions.applied, elapsed = ?now - start, "opened the store");
    drop_shards_without_origin(&server, &mut store);
    let mut assignment = Assignment::default();
    assignment.rebuild_reason = rebuild_reason;
    assignment.record_durable_shards(&store);
    // A shard becomes ready only after a subscription.
    let is_lineage_current = assignment.get_ready_count() > 0;
    let lineage = is_lineage_current.then(|| recover_lineage(&server, id.index, &store));
    Ok(Worker {
        id,
        store,
        reads: ReadQueue::new(server.format.clone(), server.memory.reply_bytes),
        assignment,
        log: LogState {
            saved: positions.received,
            lineage: lineage.transpose()?.unwrap_or_default(),
            is_lineage_current,
            progress: Default::default(),
            last_frame_time: now,
            standby_bytes: 0,
            shard_epoch: 0,
            max_horizon: Position::MAX,
            is_paused: false,
        },
        io: StoreIo::new(server.engine, files)?,
        disk_space: DiskSpaceMonitor::new(now),
        replay: ReplayDriver::new(config, now)?,
        commits: CommitPacer::new(config.max_apply_lag.as_u64(), now),
        readiness: Readiness::CatchingUp,
        scrubber: Scrubber::new(config.shard_count, now),
        memory_governor: MemoryGovernor::new(&server.own_config, now)?,
        last_client_activity: now,
        server,
    })
}

async fn receive_messages(cell: Rc<WorkerCell>, mut mailbox: Mailbox) {
    while let Some(message) = mailbox.messages.recv().await {
        match message {
            Message::Connection(incoming) => {
                drop(spawn_local(serve_connection(cell.clone(), *incoming)))
            }
            Message::Call(function) => cell.update_state(function),
        }
        tokio::task::yield_now().await;
    }
}
