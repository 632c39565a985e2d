//! A page server's connections to log replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_worker::{LogCommand, LogEvent, SourceId, Worker};

use super::host::SimulatedHost;
use crate::world::{Address, Socket, World};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

struct LogSource {
    socket: Socket<LogCommand, LogEvent>,
    connect_deadline: Duration,
}

#[derive(Default)]
pub struct LogSources(BTreeMap<SourceId, LogSource>);

impl LogSources {
    pub fn run_command(
        &mut self,
        id: SourceId,
        command: LogCommand,
        address: Address,
        world: &mut World,
    ) {
        match command {
            LogCommand::Connect(replica) => {
                let socket = world.connect_to_replica(address, replica.0 as usize);
                self.0.insert(
                    id,
                    LogSource { socket, connect_deadline: world.now + CONNECT_TIMEOUT },
                );
            }
            LogCommand::Disconnect => drop(self.0.remove(&id)),
            _ => {}
        }
        if let Some(source) = self.0.get(&id) {
            source.socket.send_message(command, world);
        }
    }

    pub fn pass_events(&mut self, worker: &mut Worker<SimulatedHost>, world: &World) {
        if world.network.are_log_streams_stalled {
            return;
        }
        self.0.retain(|&id, source| {
            while worker.can_accept_log_message() {
                let Some(event) = source.socket.receive_message(world) else {
                    let has_failed =
                        source.socket.is_closed(world) || world.now > source.connect_deadline;
                    if has_failed {
                        worker
                            .handle_log_event(id, LogEvent::Failed("the connection failed".into()));
                    }
                    return !has_failed;
                };
                source.connect_deadline = Duration::MAX;
                worker.handle_log_event(id, event);
            }
            true
        });
    }
}
