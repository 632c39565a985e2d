//! A worker's connections to log replicas. A subscription's id is its request id.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use surgepage_client::LogChannel;
use surgepage_protocol::ReplicaId;
use surgepage_transport::TransportError;
use surgepage_worker::{LogCommand, LogEvent, SourceId, SubscriptionId, SubscriptionMessage};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::timeout;

use super::cell::WorkerCell;
use crate::cluster::prepare_multiplexer;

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
        LogChannel::open(&server.connector, prepare_multiplexer(server).await?, replica, &address);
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
        if LogChannel::is_congestion_notice(&frame) {
            cell.borrow_for_input().handle_log_event(source, LogEvent::Congested);
            continue;
        }
        let (id, message) = (SubscriptionId(frame.request_id), SubscriptionMessage::decode(frame)?);
        if let SubscriptionMessage::Records(header, _) = &message {
            server.cluster.announce_map_version(header.shard_map_version);
        }
        cell.borrow_for_input().handle_log_event(source, LogEvent::Message(id, message));
    }
}
