//! The encoding of [`LogState`], which starts each segment while commits wait.
//!
//! Before cluster version 4 it is the index and the other fields. From then on it is
//! [`PACKED_MARKER`], those without sessions and checksums, and each session in packed form
//! (journal/design/log/session-snapshots.md).

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use surgepage_format::Position;
use surgepage_protocol::message::Appended;
use surgepage_protocol::{ProtocolVersion, WriterId};

use super::{LogState, Session};
use crate::annotations::{BatchChecksums, JsonState};

/// No entry has this index.
const PACKED_MARKER: u64 = u64::MAX;

/// The marker, the index, the other fields and the sessions.
const PACKED_ELEMENT_COUNT: usize = 4;

/// Every field of a [`LogState`] but its index.
#[derive(Serialize, Deserialize)]
struct Fields(#[serde(with = "LogState")] LogState);

#[derive(Serialize, Deserialize)]
struct PackedSession {
    last_sequence: u64,
    last_use: u64,
    /// For each result, its distance from the end of the previous one, and its length.
    ranges: Vec<(u64, u64)>,
    /// The result of [`BatchChecksums::encode_checksums`].
    checksums: Option<(u64, Bytes)>,
}

impl PackedSession {
    fn new(session: &Session, checksums: Option<&BatchChecksums>) -> Self {
        let mut previous_end = 0;
        let ranges = session.recent_results.iter().map(|&Appended { start, end }| {
            let distance = start.0.wrapping_sub(std::mem::replace(&mut previous_end, end.0));
            (distance, end.0.wrapping_sub(start.0))
        });
        Self {
            last_sequence: session.last_sequence,
            last_use: session.last_use,
            ranges: ranges.collect(),
            checksums: checksums.map(BatchChecksums::encode_checksums),
        }
    }

    fn unpack_session(self) -> (Session, Option<BatchChecksums>) {
        let Self { last_sequence, last_use, ranges, checksums } = self;
        let mut end = Position(0);
        let results = ranges.into_iter().map(|(distance, length)| {
            let start = Position(end.0.wrapping_add(distance));
            end = Position(start.0.wrapping_add(length));
            Appended { start, end }
        });
        let session = Session { last_sequence, recent_results: results.collect(), last_use };
        (session, checksums.map(BatchChecksums::decode_checksums))
    }
}

/// Serializes as a map of [`PackedSession`], one at a time.
struct PackedSessions<'a>(&'a LogState);

impl Serialize for PackedSessions<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let checksums = &self.0.get_annotations().batch_checksums;
        let sessions = self.0.sessions.iter();
        serializer.collect_map(
            sessions.map(|(id, session)| (id, PackedSession::new(session, checksums.get(id)))),
        )
    }
}

impl LogState {
    /// Returns a copy without what [`PackedSessions`] holds.
    fn clone_without_sessions(&self) -> Self {
        let mut json: JsonState = self.json.clone();
        json.annotations.batch_checksums.retain(|id, _| !self.sessions.contains_key(id));
        Self {
            json,
            sessions: BTreeMap::new(),
            leases: self.leases.clone(),
            overrides: self.overrides.clone(),
            lineage: self.lineage.clone(),
            ..*self
        }
    }
}

impl Serialize for LogState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.get_cluster_version() < ProtocolVersion::V0_4 {
            return (self.index, Fields(self.clone())).serialize(serializer);
        }
        let fields = Fields(self.clone_without_sessions());
        (PACKED_MARKER, self.index, fields, PackedSessions(self)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for LogState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // Postcard stores no length for a tuple, so the visitor may take fewer elements.
        deserializer.deserialize_tuple(PACKED_ELEMENT_COUNT, SnapshotVisitor)
    }
}

struct SnapshotVisitor;

impl<'de> Visitor<'de> for SnapshotVisitor {
    type Value = LogState;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a snapshot of the log's state")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<LogState, A::Error> {
        let first_element = read_element(&mut elements)?;
        let is_packed = first_element == PACKED_MARKER;
        let index = if is_packed { read_element(&mut elements)? } else { first_element };
        let Fields(mut state) = read_element(&mut elements)?;
        state.index = index;
        let sessions: BTreeMap<WriterId, PackedSession> =
            if is_packed { read_element(&mut elements)? } else { BTreeMap::new() };
        for (id, packed) in sessions {
            let (session, checksums) = packed.unpack_session();
            state.sessions.insert(id, session);
            state.json.annotations.batch_checksums.extend(checksums.map(|list| (id, list)));
        }
        Ok(state)
    }
}

fn read_element<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(
    elements: &mut A,
) -> Result<T, A::Error> {
    elements.next_element()?.ok_or_else(|| A::Error::custom("the snapshot ends early"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::annotations::Annotation;
    use crate::entry::{Batch, ControlCommand};
    use crate::{MAX_SESSIONS, encode_postcard};

    /// Returns a state whose sessions have appended `batch_count` batches in a random order.
    fn build_state(version: ProtocolVersion, session_count: u64, batch_count: u64) -> LogState {
        let (mut state, mut random) = (LogState::new(Position(0)), fastrand::Rng::with_seed(1));
        let mut start = Position(1 << 36);
        state.apply_control(ControlCommand::Annotate(Annotation::ClusterVersion(version)));
        for writer in (1..=session_count).map(WriterId) {
            state.apply_control(ControlCommand::OpenWriter { writer, is_exclusive: false });
        }
        for _ in 0..batch_count {
            let writer = WriterId(random.u64(1..=session_count));
            let sequence = state.sessions[&writer].last_sequence + 1;
            let batch =
                Batch { writer, sequence, start, records: &[0; 200][..random.usize(..200)] };
            state.apply_batch(&batch, random.u32(..));
            start = batch.get_end();
        }
        LogState { index: batch_count, ..state }
    }

    #[test]
    fn snapshot_keeps_every_result_and_checksum_in_each_cluster_version() {
        for version in [ProtocolVersion::V0_3, ProtocolVersion::V0_4] {
            for batch_count in [0, 20, 2000] {
                let state = build_state(version, 30, batch_count);
                assert_eq!(postcard::from_bytes(&encode_postcard(&state)), Ok(state));
            }
        }
    }

    #[test]
    fn only_a_snapshot_before_version_4_decodes_as_plain_fields() {
        for (version, is_plain) in [(ProtocolVersion::V0_3, true), (ProtocolVersion::V0_4, false)] {
            let snapshot = encode_postcard(&build_state(version, 30, 2000));
            assert_eq!(postcard::from_bytes::<(u64, Fields)>(&snapshot).is_ok(), is_plain);
        }
    }

    #[test]
    fn full_table_takes_under_9_bytes_for_each_result() {
        let state = build_state(ProtocolVersion::V0_4, MAX_SESSIONS as u64, 400_000);
        let results = state.sessions.values().map(|session| session.recent_results.len());
        let (result_count, byte_count) = (results.sum::<usize>(), encode_postcard(&state).len());
        assert!(byte_count < 9 * result_count, "{byte_count} bytes for {result_count} results");
    }
}
