//! A worker's connections to log replicas. A subscription's id is its request id.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::Unsubscribe;
use surgepage_transport::{Connection, Endpoint, FrameSender, TransportError};
use surgepage_worker::{LogCommand, LogEvent, SourceId, SubscriptionId, SubscriptionMessage};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::timeout;

use super::cell::WorkerCell;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// No subscription has this id.
const UNSUBSCRIBE_REQUEST_ID: u64 = 0;

/// A connection's sender, from the end of its handshake.
type SenderSlot = Rc<OnceCell<FrameSender>>;

#[derive(Default)]
pub(super) struct LogSources(BTreeMap<SourceId, (SenderSlot, JoinHandle<()>)>);

impl LogSources {
    pub fn run_command(&mut self, cell: &Rc<WorkerCell>, source: SourceId, command: LogCommand) {
        match command {
            LogCommand::Connect(replica) => {
                let slot = SenderSlot::default();
                let task = spawn_local(run_source(cell.clone(), source, replica, slot.clone()));
                self.0.insert(source, (slot, task));
            }
            LogCommand::Subscribe(id, request) => self.send_request(source, id.0, &request),
            LogCommand::Unsubscribe => {
                self.send_request(source, UNSUBSCRIBE_REQUEST_ID, &Unsubscribe {})
            }
            LogCommand::Disconnect => self.0.remove(&source).expect("the source is open").1.abort(),
        }
    }

    fn send_request(&self, source: SourceId, request_id: u64, request: &impl ControlRequest) {
        let sender = self.0[&source].0.get().expect("the source is connected");
        sender.send(|output| request.encode(output, request_id));
    }
}

async fn run_source(cell: Rc<WorkerCell>, source: SourceId, replica: ReplicaId, slot: SenderSlot) {
    let Err(error) = receive_frames(&cell, source, replica, slot).await;
    cell.borrow_for_input().handle_log_event(source, LogEvent::Failed(error.to_string()));
}

async fn receive_frames(
    cell: &WorkerCell,
    source: SourceId,
    replica: ReplicaId,
    slot: SenderSlot,
) -> Result<Infallible, TransportError> {
    let server = &cell.server;
    let address = server.client.watch_replica_address(replica).expect("the replica is configured");
    let address = address.borrow().clone();
    let connection = server.connector.connect(&address, Endpoint::LogReplica(replica));
    let Connection { mut reader, sender } =
        timeout(CONNECT_TIMEOUT, connection).await.map_err(io::Error::from)??;
    slot.get_or_init(|| sender);
    cell.borrow_for_input().handle_log_event(source, LogEvent::Connected);
    loop {
        while !cell.borrow_worker().can_accept_log_message() {
            cell.turn_finished.notified().await;
        }
        let frame = reader.read_frame().await?;
        if frame.request_id == UNSUBSCRIBE_REQUEST_ID {
            continue;
        }
        let (id, message) = (SubscriptionId(frame.request_id), SubscriptionMessage::decode(frame)?);
        if let SubscriptionMessage::Records(header, _) = &message {
            server.cluster.announce_map_version(header.shard_map_version);
        }
        cell.borrow_for_input().handle_log_event(source, LogEvent::Message(id, message));
    }
}
