//! Starts a worker's thread and its tasks.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use surgepage_protocol::WorkerId;
use surgepage_store::{StoreConfig, StoreOwner};
use surgepage_worker::{INDEX_STEP_BYTES, OpenedStore, Worker, WorkerSettings};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::mpsc;
use tokio::task::spawn_local;

use super::cell::WorkerCell;
use super::handle::Mailbox;
use super::host::MachineHost;
use super::lineage_file::load_lineage;
use super::messages::receive_messages;
use super::outputs::OutputDispatcher;
use super::scheduler::run_scheduler;
use crate::ServerError;
use crate::corrupt_store::get_corrupt_store_path;
use crate::layout::get_store_path;
use crate::server::Server;
use crate::store_files::open_store;
use crate::transfer::{TransferRequest, mark_store_unverified};

/// Starts the worker of `mailbox`. It runs until the process ends, or sends `failures` its error.
pub(crate) fn spawn_worker(
    server: Arc<Server>,
    mailbox: Mailbox,
    transfers: mpsc::UnboundedSender<TransferRequest>,
    failures: mpsc::Sender<ServerError>,
) -> io::Result<()> {
    let builder = std::thread::Builder::new().name(format!("worker-{}", mailbox.id.index));
    builder.spawn(move || {
        if let Err(error) = run_worker(server, mailbox, transfers) {
            let _ = failures.try_send(error);
        }
    })?;
    Ok(())
}

fn run_worker(
    server: Arc<Server>,
    mailbox: Mailbox,
    transfers: mpsc::UnboundedSender<TransferRequest>,
) -> Result<(), ServerError> {
    if let Some(&cpu) = server.own_config.cpus.get(usize::from(mailbox.id.index)) {
        surgepage_disk::pin_thread(&[cpu]).map_err(|error| {
            ServerError::Config(format!("cannot pin {} to CPU {cpu}: {error}", mailbox.id))
        })?;
    }
    surgepage_transport::prefault_receive_buffers(server.memory.receive_pool_bytes);
    let runtime = Builder::new_current_thread().enable_all().build_local(LocalOptions::default())?;
    runtime.block_on(async {
        let cell = Rc::new(WorkerCell::new(open_worker(&server, mailbox.id)?, mailbox.id, server));
        let dispatcher = OutputDispatcher::new(cell.clone(), transfers);
        tokio::select! {
            result = spawn_local(run_scheduler(cell.clone(), dispatcher)) => result.map_err(io::Error::from)?,
            result = spawn_local(receive_messages(cell, mailbox)) => Ok(result.map_err(io::Error::from)?),
        }
    })
}

pub(crate) fn build_store_config(server: &Server, id: WorkerId) -> StoreConfig {
    let config = &server.config;
    StoreConfig {
        owner: StoreOwner { cluster_id: config.cluster_id, worker: id },
        // A larger seed would lengthen every address in the journal.
        checksum_seed: fastrand::u32(..),
        compresses_images: config.compress_images,
        ..StoreConfig::new(config.shard_count, config.start_position, server.memory.store_bytes)
    }
}

fn open_worker(server: &Arc<Server>, id: WorkerId) -> Result<Worker<MachineHost>, ServerError> {
    let (config, store_config) = (&server.config, build_store_config(server, id));
    let path = get_store_path(server.directory.get_path(), id.index);
    let (start, corrupt_path) = (Instant::now(), get_corrupt_store_path(&path));
    let (mut store, files, rebuild_reason) = open_store(&path, store_config, &server.format)
        .map_err(|error| ServerError::Open { path: path.clone(), error })?;
    if store.has_legacy_manifest() {
        mark_store_unverified(&path)?;
    }
    let positions = store.get_positions();
    tracing::info!(worker = id.index, %positions.received, %positions.applied, elapsed = ?start.elapsed(), "opened the store");
    let lineage = load_lineage(server, id.index, &mut store)?;
    let settings = WorkerSettings {
        id,
        config: config.clone(),
        format: server.format.clone(),
        data_directory: server.directory.get_path().to_owned(),
        worker_count: server.own_config.worker_count,
        reply_bytes: server.memory.reply_bytes,
        index_step_bytes: INDEX_STEP_BYTES,
        seed: fastrand::u64(..),
    };
    let host = MachineHost::new(server.clone(), files)?;
    let corrupt_store_path = corrupt_path.try_exists()?.then_some(corrupt_path);
    let opened = OpenedStore { store, lineage, rebuild_reason, corrupt_store_path };
    Ok(Worker::new(settings, opened, host)?)
}
