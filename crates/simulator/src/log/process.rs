//! A log replica's process: the shipped replica and its storage.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use surgepage_log::entry::Entry;
use surgepage_log::storage::{
    DamagedEntry, LogStorage, ReadError, ReadStart, SegmentWriter, StorageWrite,
};
use surgepage_log::{HandoverCause, Limits, Message, Replica, RequestToken};
use surgepage_protocol::ReplicaId;

use crate::world::{Address, ReplicaEvent, World};

/// Small enough that every run recycles segments and reads old entries from disk.
pub const LIMITS: Limits =
    Limits { segment_bytes: 32 << 10, cache_bytes: 32 << 10, window_bytes: 8 << 10 };

pub struct Process {
    pub replica: Replica,
    pub storage: Arc<LogStorage>,
    /// Damage that a read has found, and that awaits another replica's copy.
    pub damage: Option<DamagedEntry>,
    pub(super) writer: SegmentWriter,
    pub(super) start_time: Duration,
    pub(super) queued_writes: Vec<StorageWrite>,
    pub(super) is_write_scheduled: bool,
    /// The client and the client's token for each token given to the replica.
    pub(super) requests: BTreeMap<RequestToken, (Address, RequestToken)>,
}

impl Process {
    pub fn read_committed(&mut self, start: ReadStart) -> Result<Vec<Entry>, ReadError> {
        let log = self.replica.get_log();
        match log.read_committed(start, LIMITS.window_bytes) {
            Some(entries) => Ok(entries),
            None => self.read_segments(start, log.get_stable_index()),
        }
    }

    fn read_segments(
        &mut self,
        start: ReadStart,
        last_index: u64,
    ) -> Result<Vec<Entry>, ReadError> {
        let result = self.storage.read_entries(start, last_index);
        if let Err(ReadError::Damaged(damage)) = result {
            self.damage = Some(damage);
        }
        result
    }

    pub(super) fn apply_event(&mut self, event: ReplicaEvent, world: &mut World) -> io::Result<()> {
        match event {
            ReplicaEvent::Start | ReplicaEvent::StreamData | ReplicaEvent::PreviousHost(_) => {}
            ReplicaEvent::Tick => {
                if let Some(cause) = self.replica.handle_tick() {
                    world.count_occurrence(get_counter_name(cause));
                }
                self.storage.trim_segments(self.replica.get_safe_trim_position())?;
                self.replica.set_has_space(self.storage.reserve_space()?);
            }
            ReplicaEvent::Write => {
                self.is_write_scheduled = false;
                let write_count = self.writer.perform_writes(&self.queued_writes)?;
                self.queued_writes.drain(..write_count);
                self.replica.handle_writes_completed(write_count);
                if self.queued_writes.is_empty() && world.draw_bool(0.1) {
                    self.writer.record_sync()?;
                }
            }
            // A read that an earlier process requested ends with that process.
            ReplicaEvent::Read(read)
                if read.last_index > self.replica.get_log().get_stable_index() => {}
            ReplicaEvent::Read(read) => {
                let result = self.read_segments(read.start, read.last_index);
                if let Err(error) = &result {
                    world.write_trace(format_args!("{read:?} fails: {error}"));
                }
                let is_trimmed = matches!(result, Err(ReadError::Trimmed { .. }));
                world.count_occurrence(if is_trimmed {
                    "snapshot sent"
                } else {
                    "catch-up from disk"
                });
                self.replica.handle_entries_read(read, result);
            }
            ReplicaEvent::Message(epoch, bytes) => {
                let message = Message::decode(bytes).expect("a sent message decodes");
                if self.replica.admit_peer_epoch(epoch, &message) {
                    self.replica.handle_message(message);
                }
            }
            ReplicaEvent::Disconnect(peer) => {
                self.replica.handle_disconnect(ReplicaId(peer as u32))
            }
            ReplicaEvent::Request(client, client_token, request) => {
                let token = RequestToken(world.allocate_id());
                self.requests.insert(token, (client, client_token));
                self.replica.handle_request(token, request);
            }
        }
        Ok(())
    }
}

fn get_counter_name(cause: HandoverCause) -> &'static str {
    match cause {
        HandoverCause::WriterPartition => "handover: partition from writers",
        HandoverCause::PageServerPartition => "handover: partition from page servers",
        HandoverCause::SlowLink => "handover: slow link",
        HandoverCause::SlowDisk => "handover: slow disk",
        HandoverCause::SlowCpu => "handover: slow CPU",
        HandoverCause::NotServing => "handover: not serving",
    }
}
