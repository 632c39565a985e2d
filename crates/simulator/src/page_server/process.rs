//! A page server's process with one worker, which does what the page server's threads do.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use surgepage_protocol::{ReplicaId, WorkerId};
use surgepage_worker::{AssignedShards, Call, CallReply, Output, SourceClass, Worker};

use super::calls::CallRunner;
use super::checks::WorkerChecker;
use super::clients::ClientConnection;
use super::host::{ServerFiles, SimulatedHost};
use super::log_sources::LogSources;
use crate::environment::Environment;
use crate::world::Address;

const MAX_POLL_INTERVAL_MILLIS: u64 = 300;

pub struct Process {
    pub worker: Worker<SimulatedHost>,
    pub calls: CallRunner,
    id: WorkerId,
    address: Address,
    files: Rc<RefCell<ServerFiles>>,
    log_sources: LogSources,
    clients: Vec<ClientConnection>,
    map_version: u64,
    next_poll_time: Duration,
}

impl Process {
    pub fn new(id: WorkerId, mut worker: Worker<SimulatedHost>) -> Self {
        let (address, files) =
            (Address::PageServer(id.server.0 as usize), worker.get_host_mut().files.clone());
        let (log_sources, clients, map_version, next_poll_time) = Default::default();
        Self {
            worker,
            calls: CallRunner::new(address),
            id,
            address,
            files,
            log_sources,
            clients,
            map_version,
            next_poll_time,
        }
    }

    /// Gives the worker its input, runs one turn at `now`, and performs the output. Returns whether
    /// there was work.
    pub fn run_turn(
        &mut self,
        now: Instant,
        checker: &mut WorkerChecker,
        environment: &mut Environment,
    ) -> bool {
        let store = self.worker.get_store();
        let previous_received =
            (!store.list_shards().0.is_empty()).then(|| store.get_positions().received);
        if environment.world.now >= self.next_poll_time {
            self.poll_cluster(checker, environment);
        }
        self.pass_input(now, checker, environment);
        let start = self.worker.get_host_mut().clock.get();
        let mut has_worked =
            self.worker.run_turn(start).expect("only reads and writes to a full disk fail");
        checker.history.check_turn(
            &mut self.worker,
            start,
            previous_received.is_some(),
            environment,
        );
        checker.check_turn(self.worker.get_store(), previous_received, environment);
        while let Some(output) = self.worker.poll_output() {
            match output {
                Output::Log(source, command) => {
                    self.log_sources.run_command(source, command, self.address, environment.world)
                }
                Output::Call(id, call) => {
                    if let Call::ReportProgress(report) = &call {
                        checker.check_report(report, &self.files.borrow().shard_map, environment);
                    }
                    self.calls.start_call(id, call, environment.world);
                }
                Output::EndReconstruction | Output::SnapshotPages(_) => {}
            }
        }
        for client in &self.clients {
            has_worked |= client.send_replies(&mut self.worker, environment.world);
        }
        has_worked
    }

    fn pass_input(
        &mut self,
        now: Instant,
        checker: &mut WorkerChecker,
        environment: &mut Environment,
    ) {
        let worker = &mut self.worker;
        self.calls.is_archive_reachable = worker.get_host_mut().is_archive_reachable;
        while let Some((id, result)) =
            self.calls.take_result(&mut self.files.borrow_mut(), environment)
        {
            if let Ok(CallReply::Progress(reply)) = &result {
                checker.reply_epoch = Some(reply.epoch);
                checker.history.handle_progress_reply(reply, now);
            }
            worker.handle_call_result(now, id, result);
        }
        let world = &mut *environment.world;
        self.log_sources.pass_events(worker, world);
        let sockets = world.accept_server_connections(self.id.server.0 as usize).into_iter();
        self.clients.extend(sockets.map(|socket| ClientConnection::accept(socket, worker, now)));
        self.clients.retain(|client| client.pass_requests(worker, now, world));
    }

    /// Follows the shard map and the state of the log replicas.
    fn poll_cluster(&mut self, checker: &mut WorkerChecker, environment: &mut Environment) {
        let interval =
            Duration::from_millis(environment.world.random.u64(..MAX_POLL_INTERVAL_MILLIS));
        self.next_poll_time = environment.world.now + interval;
        for index in 0..environment.replicas.len() {
            let class = (environment.reach_replica(self.address, index)).map_or(
                SourceClass::Unreachable,
                |replica| {
                    SourceClass::from_status(
                        &replica.get_status().into_replica_status(Default::default()),
                    )
                },
            );
            self.worker.handle_replica_class(ReplicaId(index as u32), class);
        }
        let stored_map = &mut self.files.borrow_mut().shard_map;
        if let Some(map) = environment.fetch_newer_map(self.address, self.map_version)
            && map.version >= stored_map.version
        {
            checker.handle_shard_map(&map);
            (self.map_version, *stored_map) = (map.version, map.clone());
            self.worker.handle_shard_map(AssignedShards::new(map, self.id));
        }
    }
}
