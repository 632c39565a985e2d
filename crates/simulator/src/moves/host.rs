//! A machine with one data directory, and its process, which does what the log server does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use surgepage_config::ClusterConfig;
use surgepage_format::PageId;
use surgepage_format::native::{NativeFormat, Operation, encode_record};
use surgepage_log::storage::{LogStorage, ReadStart, SegmentWriter, StorageWrite};
use surgepage_log::{GateRecord, Limits, Output, Replica, Request, RequestToken, Response};
use surgepage_protocol::control::log::OpenedWriter;
use surgepage_protocol::message::Append;
use surgepage_protocol::{NodeId, ReplicaId};

use super::Site;
use super::archive::Uploader;
use crate::log::disk::SimulatedDisk;

const LIMITS: Limits =
    Limits { segment_bytes: 64 << 10, cache_bytes: 64 << 10, window_bytes: 16 << 10 };

/// The probabilities in each tick of a probe on each link, and of a leader's next append.
const PROBE_PROBABILITY: f64 = 0.05;
const APPEND_PROBABILITY: f64 = 0.1;

/// The token of the operator's requests. The writer's tokens are the numbers of its batches.
pub const OPERATOR_TOKEN: RequestToken = RequestToken(0);

pub struct Host {
    pub id: ReplicaId,
    /// Its `cluster.toml`, which the next start reads.
    pub config: ClusterConfig,
    pub disk: Arc<SimulatedDisk>,
    pub stored_record: Option<GateRecord>,
    pub process: Option<Process>,
    /// It reaches the hosts with the same number. The operator is in partition 0.
    pub partition: u64,
    pub reaches_archive: bool,
    /// Whether its address still resolves to it.
    pub has_address: bool,
    /// How many appends it has acknowledged.
    pub append_count: u64,
}

pub struct Process {
    pub replica: Replica,
    pub storage: Arc<LogStorage>,
    pub uploader: Uploader,
    pub operator_reply: Option<surgepage_log::Reply>,
    start_time: Duration,
    writer: SegmentWriter,
    queued_writes: Vec<StorageWrite>,
    queued_record: Option<GateRecord>,
    /// The host and the incarnation to which each peer's link leads.
    links: BTreeMap<ReplicaId, (usize, u64)>,
    /// The open session of the client beside this host, with its last sequence number.
    session: Option<(OpenedWriter, u64)>,
    has_pending_request: bool,
}

impl Host {
    pub fn new(config: &ClusterConfig, id: ReplicaId) -> Self {
        Self {
            id,
            config: config.clone(),
            disk: Arc::default(),
            stored_record: None,
            process: None,
            partition: 0,
            reaches_archive: true,
            has_address: true,
            append_count: 0,
        }
    }

    pub fn get_address(&self) -> &str {
        self.config.find_node(NodeId::LogReplica(self.id)).expect("the id is configured").address
    }

    pub fn describe_state(&self) -> String {
        let state = self.process.as_ref().map(|Process { replica, .. }| {
            let status = replica.get_status();
            let epoch = replica.get_epoch();
            (replica.get_verdict(), status.disk_trust, status.leader, epoch, status.log_end)
        });
        format!("{} at {} in {}: {state:?}", self.id, self.get_address(), self.partition)
    }
}

/// Returns the batch with the unique `number`.
pub fn encode_batch(number: u64) -> Vec<u8> {
    let mut batch = Vec::new();
    encode_record(&mut batch, PageId::new(number.into(), 0), Operation::Truncate)
        .expect("it is valid");
    batch
}

impl Site {
    pub(super) fn start_process(&mut self, index: usize) {
        let (now, seeds) = (self.now, [(); 2].map(|()| self.random.u64(..)));
        let host = &mut self.hosts[index];
        if host.process.is_some() {
            return;
        }
        let opened = LogStorage::open(host.disk.clone(), &host.config, LIMITS.segment_bytes);
        let (storage, recovered) = opened.expect("the disk has no fault");
        let writer = storage.start_writer(&recovered, seeds[0]).expect("the disk has no fault");
        let (config, format) = (Arc::new(host.config.clone()), Arc::new(NativeFormat::default()));
        let mut replica = Replica::new(config, host.id, format, LIMITS, recovered, seeds[1]);
        let record = host.stored_record.clone();
        replica.restore_gate(record.unwrap_or_else(|| GateRecord::new(&host.config)));
        host.stored_record = Some(replica.get_gate_record().clone());
        host.process = Some(Process {
            replica,
            storage,
            uploader: Uploader::default(),
            operator_reply: None,
            start_time: now,
            writer,
            queued_writes: Vec::new(),
            queued_record: None,
            links: BTreeMap::new(),
            session: None,
            has_pending_request: false,
        });
        self.write_trace(format_args!(
            "host {index} starts: {}",
            self.hosts[index].describe_state()
        ));
    }

    pub(super) fn stop_process(&mut self, index: usize) {
        if self.hosts[index].process.take().is_some() {
            self.write_trace(format_args!("host {index} stops"));
        }
    }

    pub(super) fn step_host(&mut self, index: usize) {
        let Some(mut process) = self.hosts[index].process.take() else { return };
        let previous_verdict = process.replica.get_verdict();
        process.replica.advance_time(self.now - process.start_time);
        process.replica.handle_tick();
        self.complete_writes(index, &mut process);
        self.probe_peers(index, &mut process);
        if self.hosts[index].config.archive.is_some() {
            self.step_uploader(index, &mut process);
        }
        self.send_client_request(&mut process);
        self.dispatch_output(index, &mut process);
        let verdict = process.replica.get_verdict();
        if verdict != previous_verdict {
            self.write_trace(format_args!("host {index}: {verdict:?}"));
        }
        self.hosts[index].process = Some(process);
    }

    /// The log and the record are separate files, so a crash can keep either write.
    fn complete_writes(&mut self, index: usize, process: &mut Process) {
        if !process.queued_writes.is_empty() && self.random.u8(..4) > 0 {
            process.storage.reserve_space().expect("the disk has no fault");
            let write_count = process.writer.perform_writes(&process.queued_writes);
            let write_count = write_count.expect("the disk has no fault");
            process.queued_writes.drain(..write_count);
            process.replica.handle_writes_completed(write_count);
        }
        if let Some(record) = process.queued_record.take_if(|_| self.random.bool()) {
            self.hosts[index].stored_record = Some(record);
        }
    }

    fn probe_peers(&mut self, index: usize, process: &mut Process) {
        let Host { id, partition, .. } = self.hosts[index];
        let replica = &mut process.replica;
        for peer in (0..self.members.len() as u32).map(ReplicaId).filter(|peer| *peer != id) {
            let entry = replica.get_replica_table().find_entry(peer).expect("the id is configured");
            let peer_index = self.find_host(partition, peer, &entry.address);
            let Some(peer_index) = peer_index.filter(|_| !replica.is_misplaced()) else {
                process.links.remove(&peer);
                continue;
            };
            let is_due = self.random.f64() < PROBE_PROBABILITY;
            let peer_replica = self.get_replica_mut(peer_index).expect("the host answers");
            let link = (peer_index, peer_replica.get_incarnation());
            if process.links.insert(peer, link) != Some(link) || is_due {
                replica.peer_processes.set_incarnation(peer, Some(link.1));
                if replica.handle_peer_view(peer, &peer_replica.build_log_view()) {
                    peer_replica.handle_shared_view(&replica.build_log_view());
                }
            }
        }
    }

    fn send_client_request(&mut self, process: &mut Process) {
        if process.has_pending_request
            || !self.is_appending
            || !process.replica.is_leader()
            || self.random.f64() >= APPEND_PROBABILITY
        {
            return;
        }
        let number = self.allocate_number();
        let request = match &mut process.session {
            None => Request::OpenWriter(Default::default()),
            Some((OpenedWriter { writer, .. }, sequence)) => {
                *sequence += 1;
                let (writer, sequence, batch) = (*writer, *sequence, encode_batch(number).into());
                Request::Append(Append {
                    writer,
                    sequence,
                    expected_start: None,
                    condition: None,
                    batch,
                })
            }
        };
        process.has_pending_request = true;
        process.replica.handle_request(RequestToken(number), request);
    }

    fn dispatch_output(&mut self, index: usize, process: &mut Process) {
        let mut output = Output::default();
        process.replica.poll_output(&mut output);
        process.queued_writes.append(&mut output.writes);
        process.queued_record = output.gate_record.or(process.queued_record.take());
        for (peer, message) in output.messages {
            if let Some(&(peer_index, _)) = process.links.get(&peer) {
                let max_millis = if self.random.u8(..100) == 0 { 300 } else { 10 };
                let key = (self.now + self.draw_duration(max_millis), self.allocate_number());
                self.messages.insert(key, (peer_index, process.replica.get_epoch(), message));
            }
        }
        for read in output.reads {
            let result = process.storage.read_entries(read.start, read.last_index);
            process.replica.handle_entries_read(read, result);
        }
        for (token, reply) in output.replies {
            if token == OPERATOR_TOKEN {
                process.operator_reply = Some(reply);
                continue;
            }
            process.has_pending_request = false;
            match (reply, &process.session) {
                (Ok(Response::OpenedWriter(opened)), _) => {
                    if self.hosts[index].config.archive.is_some() {
                        self.archive.check_was_owner(opened.epoch);
                    }
                    process.session = Some((opened, 0));
                }
                (Ok(Response::Appended(appended)), Some((opened, _))) => {
                    self.hosts[index].append_count += 1;
                    self.checker.add_append(opened.epoch, appended, token.0);
                }
                _ => process.session = None,
            }
        }
    }
}

impl Process {
    /// Returns the committed batches by their starts.
    pub fn read_batches(&self) -> BTreeMap<u64, Vec<u8>> {
        let (log, mut batches, mut index) = (self.replica.get_log(), BTreeMap::new(), 0);
        while index < log.get_commit().index {
            let start = ReadStart::AfterIndex(index);
            let entries = log.read_committed(start, usize::MAX).unwrap_or_else(|| {
                self.storage.read_entries(start, log.get_stable_index()).expect("it is not trimmed")
            });
            for entry in entries {
                let entry_batches = entry.iterate_batches();
                batches.extend(entry_batches.map(|batch| (batch.start.0, batch.records.to_vec())));
                index = entry.end.index;
            }
        }
        batches
    }
}
