//! Starts the workers and listeners of a page server, and stops them on a signal.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use surgepage_client::Client;
use surgepage_config::{ClusterConfig, PageServerConfig};
use surgepage_disk::Engine;
use surgepage_format::RecordFormat;
use surgepage_monitoring::NodeProber;
use surgepage_protocol::control::problem::ProblemSet;
use surgepage_protocol::{NodeId, ServerId, WorkerId};
use surgepage_transport::{Connector, Endpoint, Listener};
use tokio::runtime::{Builder, LocalOptions};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{OnceCell, mpsc};
use tokio::task::spawn_local;
use tokio::time::timeout;

use crate::archive_reads::ArchiveReads;
use crate::cluster::ClusterView;
use crate::corrupt_store::wait_for_intact_store;
use crate::layout::{ServerMetadata, open_data_directory};
use crate::memory::{LARGE_BLOCK_BYTES, MemoryBudget};
use crate::pinning::assign_cpus;
use crate::server::Server;
use crate::worker::{WorkerHandle, spawn_worker};
use crate::{ServerError, cluster, transfer};

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

const BLOCKING_TASK_TIMEOUT: Duration = Duration::from_millis(500);

/// Fails if the `cpus` or the `memory_limit` of `server` do not suit its `worker_count`.
pub fn check_server_config(server: &PageServerConfig) -> Result<(), ServerError> {
    let (id, cpu_count, worker_count) = (server.id, server.cpus.len(), server.worker_count);
    if cpu_count != 0 && cpu_count != usize::from(worker_count) {
        return Err(ServerError::Config(format!(
            "cpus of page server {id} has {cpu_count} entries, but worker_count is {worker_count}"
        )));
    }
    MemoryBudget::compute(server).map(drop)
}

/// Runs the page server `id` until SIGTERM, SIGINT or a fatal error. It blocks.
pub fn run(
    config: ClusterConfig,
    id: ServerId,
    format: Arc<dyn RecordFormat>,
) -> Result<(), ServerError> {
    let config = ClusterConfig { is_node_process: true, ..config };
    let mut own_config = (config.page_servers.iter().find(|server| server.id == id).cloned())
        .ok_or_else(|| ServerError::Config(format!("no [[page_server]] table has id {id}")))?;
    check_server_config(&own_config)?;
    assign_cpus(&config, &mut own_config)?;
    let worker_count = own_config.worker_count;
    surgepage_disk::limit_heap_retention(LARGE_BLOCK_BYTES);
    let memory = MemoryBudget::compute(&own_config)?;
    let (directory, metadata) = open_data_directory(&config, &own_config)?;
    let (workers, mailboxes): (_, Vec<_>) =
        (0..worker_count).map(|index| WorkerHandle::new(WorkerId { server: id, index })).unzip();
    let server = Arc::new(Server {
        engine: Engine::choose_for_directory(directory.get_path())?,
        connector: Connector::new(&config)?,
        multiplexer: OnceCell::new(),
        client: Client::with_state_directory(&config, directory.get_path())?,
        cluster: ClusterView::default(),
        problems: ProblemSet::default(),
        prober: NodeProber::start(directory.get_path().to_owned())?,
        warnings: Default::default(),
        are_stores_confirmed: false.into(),
        config: Arc::new(config),
        own_config,
        format,
        directory,
        memory,
        workers,
    });
    transfer::check_mismatch_markers(&server)?;
    let (failure_sender, mut failures) = mpsc::channel(1);
    let mut transfer_queues = Vec::new();
    for mailbox in mailboxes {
        let (transfer_sender, transfer_queue) = mpsc::unbounded_channel();
        spawn_worker(server.clone(), mailbox, transfer_sender, failure_sender.clone())?;
        transfer_queues.push(transfer_queue);
    }
    let runtime = Builder::new_current_thread().enable_all().build_local(LocalOptions::default())?;
    let result = runtime.block_on(async {
        for (worker, queue) in server.workers.iter().zip(transfer_queues) {
            spawn_local(transfer::serve_transfer_calls(server.clone(), worker.clone(), queue));
        }
        tokio::select! {
            result = serve_until_signal(server, metadata) => result,
            Some(error) = failures.recv() => Err(error),
        }
    });
    // A thread that a directory archive has blocked may never return.
    runtime.shutdown_timeout(BLOCKING_TASK_TIMEOUT);
    result
}

async fn serve_until_signal(
    server: Arc<Server>,
    metadata: ServerMetadata,
) -> Result<(), ServerError> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    // The port opens after the stores do. Until then, clients are refused without any delay.
    join_all(server.workers.iter().map(WorkerHandle::get_received_position)).await;
    let address = &server.own_config.address;
    let listener = Listener::bind(&server.config, NodeId::PageServer(server.own_config.id)).await?;
    tracing::info!(id = %server.own_config.id, address, engine = ?server.engine, "page server is listening");

    let client = server.client.clone();
    spawn_local(accept_connections(server.clone(), listener));
    spawn_local(cluster::follow_shard_map(server.clone(), client.clone(), metadata));
    spawn_local(crate::warnings::sample_warnings(server.clone()));
    spawn_local(transfer::write_due_chunks(server.clone()));
    transfer::start_indexer(server.clone())?;
    let verify_stores = async {
        transfer::verify_migrated_stores(&server).await?;
        // A snapshot of a foreign store would put its pages in the archive.
        for worker in &server.workers {
            transfer::start_snapshots(server.clone(), worker.clone())?;
        }
        Ok(())
    };

    let result = tokio::select! {
        error = cluster::watch_log_replicas(server.clone(), client) => return Err(error),
        Err(error) = verify_stores => return Err(error),
        path = wait_for_intact_store(&server) => Err(ServerError::IntactStore { path }),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    };
    tracing::info!("page server is stopping");
    if timeout(SHUTDOWN_TIMEOUT, join_all(server.workers.iter().map(WorkerHandle::shut_down)))
        .await
        .is_err()
    {
        tracing::warn!(timeout = ?SHUTDOWN_TIMEOUT, "the final commit did not finish");
    }
    result
}

async fn accept_connections(server: Arc<Server>, mut listener: Listener) {
    let mut archive_reads = ArchiveReads::default();
    loop {
        let incoming = listener.accept().await;
        match incoming.endpoint {
            Endpoint::Worker(id) => {
                server.workers[usize::from(id.index)].send_connection(incoming).await
            }
            Endpoint::ArchiveReader(id) => archive_reads.serve(&server, id, incoming),
            _ => cluster::serve_relay(&server, incoming).await,
        }
    }
}
