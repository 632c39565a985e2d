//! A worker's connections to log replicas. A subscription's id is its request id.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use rustix::process::getpid;
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use surgepage_client::{LogChannel, Multiplexer, should_multiplex};
use surgepage_protocol::ReplicaId;
use surgepage_transport::TransportError;
use surgepage_worker::{LogCommand, LogEvent, SourceId, SubscriptionId, SubscriptionMessage};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::timeout;

use super::cell::WorkerCell;
use crate::server::Server;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LogSources(BTreeMap<SourceId, (UnboundedSender<LogCommand>, JoinHandle<()>)>);

impl LogSources {
    pub fn run_command(&mut self, cell: &Rc<WorkerCell>, source: SourceId, command: LogCommand) {
        match command {
            LogCommand::Connect(replica) => {
                let (sender, commands) = unbounded_channel();
                let task = spawn_local(run_source(cell.clone(), source, replica, commands));
                self.0.insert(source, (sender, task));
            }
            LogCommand::Disconnect => self.0.remove(&source).expect("the source is open").1.abort(),
            // A task that has ended has reported its failure.
            command => drop(self.0[&source].0.send(command)),
        }
    }
}

/// Returns the server's multiplexer if the cluster is large enough for one.
async fn find_multiplexer(server: &Server) -> io::Result<Option<&Multiplexer>> {
    let map = server.cluster.shard_map.borrow().clone();
    let worker_count = if map.servers.is_empty() {
        server.config.page_servers.iter().map(|entry| usize::from(entry.worker_count)).sum()
    } else {
        map.servers.iter().map(|entry| usize::from(entry.worker_count)).sum()
    };
    if !should_multiplex(server.own_config.worker_count, worker_count) {
        return Ok(None);
    }
    // On a worker's thread, a stall of that worker would delay the log of all others.
    let start_thread = async || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let multiplexer = Multiplexer::new(runtime.handle().clone());
        let builder = std::thread::Builder::new().name("log-receiver".into());
        builder.spawn(move || {
            // The thread has inherited the one CPU of a pinned worker.
            let _ =
                sched_getaffinity(Some(getpid())).and_then(|cpus| sched_setaffinity(None, &cpus));
            runtime.block_on(std::future::pending::<()>())
        })?;
        Ok(multiplexer)
    };
    server.multiplexer.get_or_try_init(start_thread).await.map(Some)
}

async fn run_source(
    cell: Rc<WorkerCell>,
    source: SourceId,
    replica: ReplicaId,
    commands: UnboundedReceiver<LogCommand>,
) {
    let Err(error) = receive_frames(&cell, source, replica, commands).await;
    cell.borrow_for_input().handle_log_event(source, LogEvent::Failed(error.to_string()));
}

async fn receive_frames(
    cell: &WorkerCell,
    source: SourceId,
    replica: ReplicaId,
    mut commands: UnboundedReceiver<LogCommand>,
) -> Result<Infallible, TransportError> {
    let server = &cell.server;
    let address = server.client.watch_replica_address(replica).expect("the replica is configured");
    let address = address.borrow().clone();
    let channel =
        LogChannel::open(&server.connector, find_multiplexer(server).await?, replica, &address);
    let mut channel = timeout(CONNECT_TIMEOUT, channel).await.map_err(io::Error::from)??;
    cell.borrow_for_input().handle_log_event(source, LogEvent::Connected);
    loop {
        let read_frame = async {
            while !cell.borrow_worker().can_accept_log_message() {
                cell.turn_finished.notified().await;
            }
            channel.read_frame().await
        };
        let frame = tokio::select! {
            biased;
            Some(command) = commands.recv() => {
                match command {
                    LogCommand::Subscribe(id, request) => channel.subscribe(id.0, &request),
                    _ => channel.unsubscribe(),
                }
                continue;
            }
            frame = read_frame => frame?,
        };
        let (id, message) = (SubscriptionId(frame.request_id), SubscriptionMessage::decode(frame)?);
        if let SubscriptionMessage::Records(header, _) = &message {
            server.cluster.announce_map_version(header.shard_map_version);
        }
        cell.borrow_for_input().handle_log_event(source, LogEvent::Message(id, message));
    }
}
