//! The messages between replicas. The encoding is the postcard fields and then the entries or
//! the proofs.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use surgepage_format::{Position, compute_checksum};
use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::{DecodeError, ReplicaId, Term};

use super::proof::MessageProofs;
use crate::entry::{Entry, LogPoint};
use crate::state::LogState;

/// The entries of a smaller message are copied, or each would keep a whole read buffer cached.
const MIN_SHARED_BYTES: usize = 256 << 10;

/// A message between replicas. It may be lost, delayed, reordered or duplicated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    /// The sender.
    pub sender: ReplicaId,
    /// The random number that the sender drew when its process started.
    pub incarnation: u64,
    pub(crate) term: Term,
    pub(crate) trust: DiskTrust,
    pub(crate) body: Body,
    /// The default with [`Body::Replicate`], whose encoding has none.
    #[serde(skip)]
    pub(crate) proofs: MessageProofs,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// A pre-vote asks about the term after the message's, and changes no vote.
    RequestVote {
        is_pre_vote: bool,
        election_id: u64,
        log_end: LogPoint,
    },
    VoteReply {
        election_id: u64,
        is_granted: bool,
    },
    Replicate(Replicate),
    Acknowledge {
        durable_index: u64,
        has_space: bool,
    },
    /// The follower lacks [`Replicate::previous`].
    Reject {
        stream_id: u64,
        log_end: LogPoint,
        commit: LogPoint,
    },
    /// The leader hands over: the receiver starts an election without a pre-vote.
    StartElection,
}

/// Entries from the leader. Without entries, it is a heartbeat or a commit notification.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Replicate {
    /// Changes whenever the leader rewinds, so that it reacts to only one rejection of a pipeline.
    pub stream_id: u64,
    pub previous: LogPoint,
    pub commit: LogPoint,
    /// This index is committed as soon as it is durable on the receiver, if the receiver is proven.
    pub conditional_commit_index: u64,
    /// An incarnation of the receiver, and an index whose entry was created after it started.
    pub proof: Option<(u64, u64)>,
    pub trim_position: Position,
    pub needs_reply: bool,
    /// A state at or after `previous`, if the leader has trimmed the log up to `previous`.
    pub snapshot: Option<Box<LogState>>,
    #[serde(skip)]
    pub entries: Vec<Entry>,
}

impl Message {
    /// Returns the encoding in parts, each with its CRC-32C. The parts share the entries' bytes.
    pub fn encode_parts(&self) -> Vec<(Bytes, u32)> {
        let add_checksum = |bytes: Vec<u8>| {
            let checksum = compute_checksum(&bytes);
            (bytes.into(), checksum)
        };
        let mut fields = crate::encode_postcard(self);
        if !matches!(self.body, Body::Replicate(_)) {
            fields.extend(crate::encode_postcard(&self.proofs));
        }
        let mut parts = vec![add_checksum(fields)];
        if let Body::Replicate(replicate) = &self.body {
            for entry in &replicate.entries {
                parts.push(add_checksum(entry.checksum.to_le_bytes().into()));
                parts.push((entry.content.clone(), entry.checksum));
            }
        }
        parts
    }

    /// Appends the message to `output`.
    pub fn encode(&self, output: &mut impl BufMut) {
        self.encode_parts().into_iter().for_each(|(bytes, _)| output.put(bytes));
    }

    /// Decodes a message, and checks that its entries are contiguous.
    pub fn decode(mut input: Bytes) -> Result<Self, DecodeError> {
        let convert_error =
            |error| DecodeError(format!("a replication message is invalid: {error}"));
        let (mut message, remainder) =
            postcard::take_from_bytes::<Self>(&input).map_err(convert_error)?;
        input.advance(input.len() - remainder.len());
        if let Body::Replicate(replicate) = &mut message.body {
            let (mut previous, is_small) = (replicate.previous, input.len() < MIN_SHARED_BYTES);
            if replicate.snapshot.as_ref().is_some_and(|state| state.index < previous.index) {
                return Err(DecodeError(format!("a snapshot is older than {previous:?}")));
            }
            while !input.is_empty() {
                let mut entry = Entry::decode(&mut input, 0)?;
                if is_small {
                    entry.content = Bytes::copy_from_slice(&entry.content);
                }
                if !entry.follows_point(previous) {
                    return Err(DecodeError(format!(
                        "entry {:?} does not follow {previous:?}",
                        entry.end
                    )));
                }
                previous = entry.end;
                replicate.entries.push(entry);
            }
        } else {
            message.proofs = postcard::from_bytes(&input).map_err(convert_error)?;
        }
        Ok(message)
    }
}
