//! What a replica asks its driver to do.

use surgepage_protocol::ReplicaId;

use crate::storage::StorageWrite;
use crate::{EntryRead, GateRecord, Message, Reply, RequestToken};

/// What a replica asks its shell to do.
#[derive(Debug, Default)]
pub struct Output {
    /// Messages to send, each with its receiver.
    pub messages: Vec<(ReplicaId, Message)>,
    /// Writes to perform in order, and to confirm with [`crate::Replica::handle_writes_completed`].
    pub writes: Vec<StorageWrite>,
    /// Reads to perform, and to answer with [`crate::Replica::handle_entries_read`].
    pub reads: Vec<EntryRead>,
    /// A record to store in place of the last, for [`crate::Replica::restore_gate`].
    pub gate_record: Option<GateRecord>,
    /// Replies to requests.
    pub replies: Vec<(RequestToken, Reply)>,
}
