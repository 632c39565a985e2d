//! Replicated state that a replica of an older release can carry without understanding it.
//!
//! Postcard has no optional fields, so a new command or state field would stop a rolling upgrade.
//! Annotations are JSON instead. A change follows the encoding of a command that has no effect, and
//! a snapshot holds them as an extra member of the shard map's JSON. Such a replica drops those that
//! it does not know, so their use must be safe with missing or outdated values, or wait for
//! `cluster_version`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use surgepage_format::{Position, TailState};
use surgepage_protocol::control::clients::{ClientLimit, list_limit_names};
use surgepage_protocol::control::discovery::MovedReplica;
use surgepage_protocol::control::holders::Holder;
use surgepage_protocol::control::metadata::{MetadataRecord, SetMetadata};
use surgepage_protocol::message::MAX_APPENDS_IN_FLIGHT;
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{DecodeError, Epoch, LeaseId, ProtocolVersion, ReplicaId, Term, WriterId};

use crate::shard_map::{COMPACT_MARKER, EncodedShardMap};
use crate::{DiskProof, MAX_SESSIONS, ReplicaTable};

/// A change to [`Annotations`]. A replica ignores a variant that it does not know.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Annotation {
    ClusterVersion(ProtocolVersion),
    Applied(Position),
    StartedEmpty,
    Served,
    Writer(WriterId, Holder),
    Lease(LeaseId, String),
    ClientLimit(String, ClientLimit),
    DiskProof(ReplicaId, DiskProof),
    ReplicaMove(MovedReplica),
    EndedKey(u64),
    Silence(WriterSilence),
    PrimarySilence(PrimarySilence),
    UnprovenTerm(Term),
    LossEvidence(String),
    LostReplicas(LostReplicas),
    /// The leader's commit index when it sealed the entry. Only a restart reads it.
    Commit(u64),
    TruncationEnd(Position),
    TrimPosition(Position),
    MemoryHeadroom(u64),
    /// The epoch, and the change.
    Metadata(Epoch, SetMetadata),
    Tail(Position, TailState),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Annotations {
    /// The version that every log replica and page server has. It never falls.
    pub cluster_version: ProtocolVersion,
    /// Some copy of every shard has applied the log up to here.
    pub applied: Position,
    /// Whether the log began under `no_archive` and without `is_imported`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_started_empty: bool,
    /// Whether page servers may have had the shard map before the log's first writer.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_served: bool,
    /// The holders of open sessions.
    pub writers: BTreeMap<WriterId, Holder>,
    /// The descriptions of the holders of leases.
    pub leases: BTreeMap<LeaseId, String>,
    /// The caps that an operator has set, by name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub client_limits: BTreeMap<String, ClientLimit>,
    /// The latest proof of each replica's disk.
    pub disk_proofs: BTreeMap<ReplicaId, DiskProof>,
    /// The latest move of each replica that has one.
    pub moved_replicas: ReplicaTable,
    /// The keys of recently cancelled or ended sessions, whose late requests open nothing.
    pub ended_keys: VecDeque<u64>,
    pub silence: WriterSilence,
    #[serde(skip_serializing_if = "PrimarySilence::is_zero")]
    pub primary_silence: PrimarySilence,
    /// The last id that release 0.1.0 gave a lease. It counted from 1.
    pub last_version_1_lease: u64,
    /// The last term whose leader no proven majority has elected, so that it may have lacked records.
    pub unproven_term: Term,
    /// The newest ranges of writer ids that the log has passed without opening them. A lost
    /// continuation of the log may have.
    #[serde(skip_serializing_if = "VecDeque::is_empty")]
    pub skipped_writer_ids: VecDeque<std::ops::Range<WriterId>>,
    /// What has shown that this epoch has lost saved records.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loss_evidence: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_replicas: Option<LostReplicas>,
    pub batch_checksums: BTreeMap<WriterId, BatchChecksums>,
    /// The end of the last batch that was exempt from pushback because of its truncation.
    pub truncation_end: Position,
    /// A leader of this epoch without an archive has allowed trimming up to here.
    pub trim_position: Position,
    /// Every in-sync worker had this many bytes for new pages after the last batch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memory_headroom: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metadata: Option<MetadataRecord>,
    /// The record format's state after the batch that ends at the position. A leader of an earlier
    /// release appends without updating it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tail: Option<(Position, TailState)>,
}

/// The replicas without which the epoch's last `log recover` elected the leader of `term`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LostReplicas {
    pub term: Term,
    pub ids: BTreeSet<ReplicaId>,
}

/// How long the exclusive session `writer` has been idle under the leader of `term`. A later term
/// invalidates it, since a leader of 0.1.x did not reset it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WriterSilence {
    pub term: Term,
    pub writer: WriterId,
    pub idle_time: Duration,
}

/// For how long leaders have had no sign of life of the database that holds the session `writer`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PrimarySilence {
    pub writer: WriterId,
    pub duration: Duration,
}

impl PrimarySilence {
    pub fn is_zero(&self) -> bool {
        self.duration.is_zero()
    }
}

/// The CRC-32C of each of a session's last batches. Release 0.1.x kept none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BatchChecksums {
    last_sequence: u64,
    checksums: VecDeque<u32>,
}

impl BatchChecksums {
    pub fn push_checksum(&mut self, sequence: u64, checksum: u32) {
        if std::mem::replace(&mut self.last_sequence, sequence) + 1 != sequence {
            self.checksums.clear();
        }
        self.checksums.truncate(MAX_APPENDS_IN_FLIGHT - 1);
        self.checksums.push_front(checksum);
    }

    /// Returns the last sequence number, and 4 bytes for each checksum.
    pub fn encode_checksums(&self) -> (u64, Bytes) {
        let words = Vec::from_iter(self.checksums.iter().map(|checksum| checksum.to_le_bytes()));
        (self.last_sequence, words.into_flattened().into())
    }

    pub fn decode_checksums((last_sequence, bytes): (u64, Bytes)) -> Self {
        let checksums = bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        Self { last_sequence, checksums }
    }

    pub fn find_checksum(&self, sequence: u64) -> Option<u32> {
        self.checksums.get(self.last_sequence.checked_sub(sequence)? as usize).copied()
    }
}

impl Annotations {
    pub fn apply_annotation(&mut self, annotation: Annotation) {
        match annotation {
            Annotation::ClusterVersion(version) => self.cluster_version = version,
            Annotation::Applied(position) => self.applied = position,
            Annotation::StartedEmpty => self.has_started_empty = true,
            Annotation::Served => self.has_served = true,
            Annotation::Writer(writer, holder) => _ = self.writers.insert(writer, holder),
            Annotation::Lease(lease, description) => _ = self.leases.insert(lease, description),
            Annotation::ClientLimit(name, limit) if limit == ClientLimit::default() => {
                self.client_limits.remove(&name);
            }
            Annotation::ClientLimit(name, limit) => _ = self.client_limits.insert(name, limit),
            Annotation::DiskProof(id, proof) => _ = self.disk_proofs.insert(id, proof),
            Annotation::ReplicaMove(moved) => _ = self.moved_replicas.merge_move(&moved),
            Annotation::Silence(silence) => self.silence = silence,
            Annotation::PrimarySilence(silence) => self.primary_silence = silence,
            Annotation::UnprovenTerm(term) => self.unproven_term = term,
            Annotation::LossEvidence(evidence) => self.loss_evidence = Some(evidence),
            Annotation::LostReplicas(replicas) => self.lost_replicas = Some(replicas),
            Annotation::Commit(_) => {}
            Annotation::TruncationEnd(position) => self.truncation_end = position,
            Annotation::MemoryHeadroom(byte_count) => self.memory_headroom = Some(byte_count),
            Annotation::Tail(end, state) => self.tail = Some((end, state)),
            Annotation::TrimPosition(position) => self.trim_position = position,
            Annotation::Metadata(epoch, SetMetadata { writer, sequence, state, snapshots }) => {
                let previous_snapshots = self.metadata.take().map(|record| record.snapshots);
                let snapshots = snapshots.or(previous_snapshots).unwrap_or_default();
                self.metadata = Some(MetadataRecord { epoch, writer, sequence, state, snapshots });
            }
            Annotation::EndedKey(key) => {
                self.ended_keys.truncate(MAX_SESSIONS - 1);
                self.ended_keys.push_front(key);
            }
        }
    }

    /// Returns the name of the client of `writer`. A client may state none.
    pub fn get_client_name(&self, writer: WriterId) -> String {
        let name = self.writers.get(&writer).and_then(|holder| holder.client_name.clone());
        name.unwrap_or_else(|| format!("writer:{writer}"))
    }

    /// Iterates over the caps on `client_name` that `select` picks, with their names. All apply.
    pub fn iterate_caps(
        &self,
        client_name: &str,
        select: fn(&ClientLimit) -> Option<NonZeroU64>,
    ) -> impl Iterator<Item = (&str, NonZeroU64)> {
        list_limit_names(client_name).filter_map(move |name| {
            let (name, limit) = self.client_limits.get_key_value(name)?;
            Some((name.as_str(), select(limit)?))
        })
    }
}

/// The part of the replicated state that a snapshot holds as one JSON object. A compact shard map
/// follows that object instead of being part of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "Bytes", try_from = "Bytes")]
pub(crate) struct JsonState {
    pub shard_map: EncodedShardMap,
    pub annotations: Annotations,
}

impl From<JsonState> for Bytes {
    fn from(JsonState { shard_map, annotations }: JsonState) -> Self {
        let annotations = serde_json::to_vec(&annotations).expect("annotations serialize to JSON");
        let (is_compact, map) = (shard_map.is_compact(), Bytes::from(shard_map));
        let (separator, map) = if is_compact { (b"}", &map[..]) } else { (b",", &map[1..]) };
        [br#"{"annotations":"#, &annotations[..], separator, map].concat().into()
    }
}

impl TryFrom<Bytes> for JsonState {
    type Error = DecodeError;

    fn try_from(mut bytes: Bytes) -> Result<Self, Self::Error> {
        #[derive(Deserialize)]
        struct ExtraMembers {
            #[serde(default)]
            annotations: Annotations,
        }
        let json_length = bytes.iter().position(|byte| *byte == COMPACT_MARKER);
        let json = bytes.split_to(json_length.unwrap_or(bytes.len()));
        let ExtraMembers { annotations } = serde_json::from_slice(&json)?;
        let shard_map = match json_length {
            Some(_) => bytes.try_into()?,
            None => serde_json::from_slice::<ShardMap>(&json)?.into(),
        };
        Ok(Self { shard_map, annotations })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::ControlCommand;

    #[test]
    fn annotation_has_no_effect_for_the_version_1_decoder() {
        let command = ControlCommand::Annotate(Annotation::Applied(Position(7)));
        let bytes = command.encode();
        assert_eq!(ControlCommand::decode(&bytes), Ok(command));
        assert_eq!(postcard::from_bytes(&bytes), Ok(ControlCommand::AdvanceHorizon(Position(0))));
    }

    #[test]
    fn snapshots_are_exchanged_with_version_1() {
        let map = ShardMap { version: 3, ..ShardMap::default() };
        let mut state =
            JsonState::try_from(Bytes::from(serde_json::to_vec(&map).unwrap())).unwrap();
        state.annotations.apply_annotation(Annotation::Applied(Position(7)));
        let json = Bytes::from(state.clone());
        assert_eq!(serde_json::from_slice::<ShardMap>(&json).unwrap(), map);
        assert_eq!(JsonState::try_from(json).unwrap(), state);
    }
}
