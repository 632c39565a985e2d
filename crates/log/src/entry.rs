//! A log entry, the unit of replication and of disk writes. Integers are little-endian.
//!
//! | Offset | Field |
//! |---|---|
//! | 0 | `u32` CRC-32C of the rest of the entry |
//! | 4 | `u32` length of the whole entry |
//! | 8 | `u64` term, `u64` index |
//! | 24 | `u64` start position, `u64` end position |
//! | 40 | commands |
//!
//! A command is a `u64` writer id, a `u64` sequence number, a `u32` length and that many bytes.
//! With the writer id 0 they are a [`ControlCommand`] in postcard encoding, otherwise a batch.
//! An empty batch only uses up the sequence number of a conditional append.
//! An entry has the same bytes on every replica.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use surgepage_format::{Position, combine_checksums, compute_checksum};
pub use surgepage_protocol::control::log::LogPoint;
use surgepage_protocol::control::overrides::TimedOverride;
use surgepage_protocol::lineage::Origin;
use surgepage_protocol::{DecodeError, LeaseId, ReplicaId, Term, WriterId};

use crate::DiskProof;
use crate::annotations::Annotation;
use crate::shard_map::COMPACT_MARKER;
use crate::shard_map::EncodedShardMap;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lease {
    pub position: Position,
    pub duration: Duration,
    pub tag: Option<u64>,
}

/// The size of an entry without commands.
pub const ENTRY_HEADER_BYTES: usize = 40;

/// The largest entry. It has room for the largest batch behind a full group of small ones.
pub const MAX_ENTRY_BYTES: usize = 32 << 20;

const COMMAND_HEADER_BYTES: usize = 20;
const CONTROL_WRITER: WriterId = WriterId(0);

/// The size of the allocations that consecutive entries share.
const ARENA_BYTES: usize = 8 << 20;

/// Enough for the entries that a replica keeps in memory.
const MAX_FULL_ARENAS: usize = 12;

/// A change to the replicated state that holds no records. A replica of 0.2.0 cannot decode a new
/// variant, so new state is an [`Annotation`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ControlCommand {
    OpenWriter {
        writer: WriterId,
        is_exclusive: bool,
    },
    CloseWriter(WriterId),
    SetLease(LeaseId, Lease),
    ReleaseLease(LeaseId),
    AdvanceHorizon(Position),
    SetShardMap(EncodedShardMap),
    SetOverrides(Vec<TimedOverride>),
    StartTerm(Position, Origin),
    /// Encoded as [`Self::NO_EFFECT`] and then JSON.
    #[serde(skip)]
    Annotate(Annotation),
}

impl ControlCommand {
    const NO_EFFECT: Self = Self::AdvanceHorizon(Position(0));

    /// The encoding of [`Self::NO_EFFECT`].
    const ANNOTATION_PREFIX: [u8; 2] = [4, 0];

    /// The variant index of [`Self::SetShardMap`], which the map's length and bytes follow.
    const SHARD_MAP_INDEX: u32 = 5;

    pub fn encode(&self) -> Vec<u8> {
        let Self::Annotate(annotation) = self else { return crate::encode_postcard(self) };
        let mut bytes = crate::encode_postcard(&Self::NO_EFFECT);
        serde_json::to_writer(&mut bytes, annotation).expect("an annotation serializes to JSON");
        bytes
    }

    /// Like [`Self::decode`] for `bytes` inside `content`, which a compact shard map then shares.
    /// Copying one would stall commits for a millisecond.
    pub fn decode_shared(bytes: &[u8], content: &Bytes) -> Result<Self, DecodeError> {
        match postcard::from_bytes::<(u32, &[u8])>(bytes) {
            Ok((Self::SHARD_MAP_INDEX, map @ [COMPACT_MARKER, ..])) => {
                content.slice_ref(map).try_into().map(Self::SetShardMap)
            }
            _ => Self::decode(bytes),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (command, json) = postcard::take_from_bytes(bytes)
            .map_err(|error| DecodeError(format!("a control command is invalid: {error}")))?;
        Ok(serde_json::from_slice(json).map_or(command, Self::Annotate))
    }
}

/// One writer's batch in an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Batch<'a> {
    /// The session that appended it.
    pub writer: WriterId,
    /// Its sequence number in that session.
    pub sequence: u64,
    /// The end of the log before it.
    pub start: Position,
    /// Its records.
    pub records: &'a [u8],
}

impl Batch<'_> {
    /// Returns the position of the batch's last record.
    pub fn get_end(&self) -> Position {
        self.start + self.records.len() as u64
    }
}

pub(crate) enum Command<'a> {
    Batch(Batch<'a>),
    /// An encoded [`ControlCommand`]. Most readers skip it.
    Control(&'a [u8]),
}

impl<'a> Command<'a> {
    fn into_batch(self) -> Option<Batch<'a>> {
        if let Self::Batch(batch) = self { Some(batch) } else { None }
    }
}

/// An entry whose checksum and commands are valid. Cloning shares its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The end of the log's records before the entry.
    pub start: Position,
    /// The entry's term, index and end position.
    pub end: LogPoint,
    pub(crate) checksum: u32,
    /// The encoding after the checksum.
    pub(crate) content: Bytes,
    /// The CRC-32C of each command's bytes. `checksum` is combined from them, which reads a batch once.
    pub(crate) command_checksums: Arc<[u32]>,
}

/// The checksums of an entry's commands so far.
#[derive(Default)]
struct CommandChecksums {
    /// That of all commands with their headers, and their size.
    total_checksum: u32,
    byte_count: usize,
    checksums: Vec<u32>,
}

impl CommandChecksums {
    /// Adds a command whose bytes are the concatenation of `parts`, and returns their checksum.
    fn add_command(&mut self, header: &[u8], parts: &[&[u8]]) -> u32 {
        let extend =
            |checksum, part: &[u8]| combine_checksums(checksum, compute_checksum(part), part.len());
        let checksum = parts.iter().copied().fold(0, extend);
        let byte_count: usize = parts.iter().map(|part| part.len()).sum();
        self.total_checksum =
            combine_checksums(extend(self.total_checksum, header), checksum, byte_count);
        self.byte_count += header.len() + byte_count;
        self.checksums.push(checksum);
        checksum
    }

    /// Returns the checksum of `content`, which ends with exactly these commands, and theirs.
    fn finish_entry(self, content: &[u8]) -> (u32, Arc<[u32]>) {
        let header = &content[..ENTRY_HEADER_BYTES - 4];
        assert_eq!(header.len() + self.byte_count, content.len(), "every byte needs a checksum");
        let checksum =
            combine_checksums(compute_checksum(header), self.total_checksum, self.byte_count);
        (checksum, self.checksums.into())
    }
}

/// Returns the checksums of the entry `content` and of its commands, unless one ends after it.
fn compute_checksums(content: &[u8]) -> Option<(u32, Arc<[u32]>)> {
    let (mut commands, mut checksums) =
        (&content[ENTRY_HEADER_BYTES - 4..], CommandChecksums::default());
    while !commands.is_empty() {
        let header = commands.split_off(..COMMAND_HEADER_BYTES)?;
        let length = u32::from_le_bytes(*header.last_chunk()?);
        checksums.add_command(header, &[commands.split_off(..length as usize)?]);
    }
    Some(checksums.finish_entry(content))
}

impl Entry {
    /// Returns the length that the entry at the start of `bytes` states, if it is in range.
    pub(crate) fn peek_length(bytes: &[u8]) -> Option<usize> {
        let length = bytes.get(4..8)?.get_u32_le() as usize;
        (ENTRY_HEADER_BYTES..=MAX_ENTRY_BYTES).contains(&length).then_some(length)
    }

    /// Returns the index that the entry at the start of `bytes` states.
    pub(crate) fn peek_index(bytes: &[u8]) -> Option<u64> {
        Some(bytes.get(16..24)?.get_u64_le())
    }

    /// Removes the first entry from `input`. Its stored checksum is XORed with `checksum_mask`.
    pub fn decode(input: &mut Bytes, checksum_mask: u32) -> Result<Self, DecodeError> {
        let length = Self::peek_length(input).filter(|length| *length <= input.len());
        let length = length.ok_or_else(|| {
            DecodeError(format!("{} bytes do not begin with a whole log entry", input.len()))
        })?;
        let checksum = input.get_u32_le() ^ checksum_mask;
        let content = input.split_to(length - 4);
        let checksums = compute_checksums(&content).filter(|(actual, _)| *actual == checksum);
        let Some((_, command_checksums)) = checksums else {
            let is_intact = compute_checksum(&content) == checksum;
            let reason = if is_intact { "ends inside a command" } else { "fails its checksum" };
            return Err(DecodeError(format!("a log entry {reason}")));
        };
        let mut fields = &content[4..];
        let (term, index) = (fields.get_u64_le(), fields.get_u64_le());
        let (start, position) = (Position(fields.get_u64_le()), Position(fields.get_u64_le()));
        let mut command_end = start;
        while !fields.is_empty() {
            if let Command::Control(bytes) = decode_command(&mut fields, &mut command_end)? {
                ControlCommand::decode_shared(bytes, &content)?;
            }
        }
        if command_end != position {
            return Err(DecodeError(format!(
                "log entry {index} states the end {position}, but its batches end at {command_end}"
            )));
        }
        let end = LogPoint { term: Term(term), index, position };
        Ok(Self { start, end, checksum, content, command_checksums })
    }

    /// Appends the entry to `output`.
    pub fn encode(&self, output: &mut impl BufMut) {
        output.put_u32_le(self.checksum);
        output.put_slice(&self.content);
    }

    /// Returns the encoding in two parts: the checksum XORed with `checksum_mask`, and the rest.
    pub(crate) fn get_masked_parts(&self, checksum_mask: u32) -> ([u8; 4], &[u8]) {
        ((self.checksum ^ checksum_mask).to_le_bytes(), &self.content)
    }

    /// Returns whether the entry can be the next after `previous`.
    pub(crate) fn follows_point(&self, previous: LogPoint) -> bool {
        Some(self.end.index) == previous.index.checked_add(1)
            && self.start == previous.position
            && self.end.term >= previous.term
    }

    /// Returns the size of the encoding.
    pub fn get_byte_count(&self) -> usize {
        4 + self.content.len()
    }

    /// Iterates over the entry's batches that have records, in log order.
    pub fn iterate_batches(&self) -> impl Iterator<Item = Batch<'_>> {
        self.iterate_appends().filter(|batch| !batch.records.is_empty())
    }

    /// Like [`Self::iterate_batches`], with the CRC-32C of each batch's records.
    pub fn iterate_batch_checksums(&self) -> impl Iterator<Item = (Batch<'_>, u32)> {
        let commands = self.iterate_commands().zip(self.command_checksums.iter());
        commands
            .filter_map(|(command, checksum)| Some((command.into_batch()?, *checksum)))
            .filter(|(batch, _)| !batch.records.is_empty())
    }

    /// Like [`Self::iterate_batches`], with the empty batches of refused appends.
    pub fn iterate_appends(&self) -> impl Iterator<Item = Batch<'_>> {
        self.iterate_commands().filter_map(Command::into_batch)
    }

    /// Iterates over the disk proofs that the entry records, each with the entry's index.
    pub(crate) fn iterate_proofs(&self) -> impl Iterator<Item = (u64, ReplicaId, DiskProof)> {
        self.iterate_annotations().filter_map(|annotation| match annotation {
            Annotation::DiskProof(id, proof) => Some((self.end.index, id, proof)),
            _ => None,
        })
    }

    /// Returns the earlier index that the entry states to be committed.
    pub(crate) fn find_commit_index(&self) -> Option<u64> {
        self.iterate_annotations().find_map(|annotation| match annotation {
            Annotation::Commit(index) if index < self.end.index => Some(index),
            _ => None,
        })
    }

    fn iterate_annotations(&self) -> impl Iterator<Item = Annotation> {
        self.iterate_commands().filter_map(|command| {
            let Command::Control(bytes) = command else { return None };
            serde_json::from_slice(bytes.strip_prefix(&ControlCommand::ANNOTATION_PREFIX)?).ok()
        })
    }

    pub(crate) fn iterate_commands(&self) -> impl Iterator<Item = Command<'_>> {
        iterate_commands(&self.content[ENTRY_HEADER_BYTES - 4..], self.start)
    }
}

fn iterate_commands(
    mut commands: &[u8],
    mut position: Position,
) -> impl Iterator<Item = Command<'_>> {
    std::iter::from_fn(move || {
        (!commands.is_empty()).then(|| {
            decode_command(&mut commands, &mut position).expect("an Entry's commands are valid")
        })
    })
}

fn decode_command<'a>(
    input: &mut &'a [u8],
    position: &mut Position,
) -> Result<Command<'a>, DecodeError> {
    let (writer, sequence) = (WriterId(input.try_get_u64_le()?), input.try_get_u64_le()?);
    let length = input.try_get_u32_le()? as usize;
    let bytes = input.split_off(..length).ok_or_else(|| {
        DecodeError(format!("a command of {length} bytes ends after its log entry"))
    })?;
    if writer == CONTROL_WRITER {
        return Ok(Command::Control(bytes));
    }
    let batch = Batch { writer, sequence, start: *position, records: bytes };
    *position = batch.get_end();
    Ok(Command::Batch(batch))
}

/// Collects the commands of a leader's next entry.
pub(crate) struct EntryBuilder {
    buffer: BytesMut,
    /// Earlier buffers, oldest first. Reusing one when its entries are gone avoids page faults.
    full_arenas: VecDeque<BytesMut>,
    checksums: CommandChecksums,
    start: Position,
    /// The end of the entry, with the commands so far.
    pub end: LogPoint,
}

impl EntryBuilder {
    /// Creates a builder for the entries of `term` that follow `previous`.
    pub fn new(term: Term, previous: LogPoint) -> Self {
        let end = LogPoint { term, index: previous.index + 1, position: previous.position };
        Self {
            buffer: BytesMut::with_capacity(ARENA_BYTES),
            full_arenas: VecDeque::new(),
            checksums: CommandChecksums::default(),
            start: previous.position,
            end,
        }
    }

    /// Returns the size of the entry so far, which is 0 until [`Self::open_entry`] or a command.
    pub fn get_byte_count(&self) -> usize {
        self.buffer.len()
    }

    /// Starts the entry if there is none, and makes room for `command_bytes` more.
    pub fn open_entry(&mut self, command_bytes: usize) {
        let required_bytes = ENTRY_HEADER_BYTES + command_bytes;
        if self.buffer.capacity() - self.buffer.len() < required_bytes {
            let capacity = ARENA_BYTES.max(self.buffer.len() + required_bytes);
            let mut arena = (self.full_arenas)
                .pop_front_if(|arena| arena.try_reclaim(capacity))
                .unwrap_or_else(|| BytesMut::with_capacity(capacity));
            arena.put_slice(&self.buffer.split());
            self.full_arenas.push_back(std::mem::replace(&mut self.buffer, arena));
            if self.full_arenas.len() > MAX_FULL_ARENAS {
                self.full_arenas.pop_front();
            }
        }
        if self.buffer.is_empty() {
            self.buffer.put_bytes(0, ENTRY_HEADER_BYTES);
        }
    }

    /// Iterates over the batches so far.
    pub fn iterate_batches(&self) -> impl Iterator<Item = Batch<'_>> {
        let commands = self.buffer.get(ENTRY_HEADER_BYTES..).unwrap_or_default();
        iterate_commands(commands, self.start).filter_map(Command::into_batch)
    }

    /// Returns the checksum of the batch's records.
    pub fn push_batch(&mut self, batch: &Batch<'_>) -> u32 {
        assert_eq!(batch.start, self.end.position, "batches must be contiguous");
        self.end.position = batch.get_end();
        self.push_command(batch.writer, batch.sequence, &[batch.records])
    }

    pub fn push_control(&mut self, command: &ControlCommand) {
        if let ControlCommand::SetShardMap(map) = command {
            let prefix =
                crate::encode_postcard(&(ControlCommand::SHARD_MAP_INDEX, map.get_byte_count()));
            self.push_command(CONTROL_WRITER, 0, &[&prefix, &Bytes::from(map.clone())]);
        } else {
            self.push_command(CONTROL_WRITER, 0, &[&command.encode()]);
        }
    }

    /// Returns the checksum of the concatenation of `parts`.
    fn push_command(&mut self, writer: WriterId, sequence: u64, parts: &[&[u8]]) -> u32 {
        let byte_count: usize = parts.iter().map(|part| part.len()).sum();
        self.open_entry(COMMAND_HEADER_BYTES + byte_count);
        let offset = self.buffer.len();
        self.buffer.put_u64_le(writer.0);
        self.buffer.put_u64_le(sequence);
        self.buffer.put_u32_le(byte_count as u32);
        let checksum = self.checksums.add_command(&self.buffer[offset..], parts);
        parts.iter().for_each(|part| self.buffer.put_slice(part));
        checksum
    }

    /// Completes the entry and continues with the next index.
    pub fn seal_entry(&mut self) -> Entry {
        self.open_entry(0);
        let (start, end) = (self.start, self.end);
        let mut content = self.buffer.split();
        let length = content.len() as u32;
        content.advance(4);
        let mut header = &mut content[..];
        header.put_u32_le(length);
        for field in [end.term.0, end.index, start.0, end.position.0] {
            header.put_u64_le(field);
        }
        self.start = end.position;
        self.end.index += 1;
        let (checksum, command_checksums) =
            std::mem::take(&mut self.checksums).finish_entry(&content);
        Entry { start, end, checksum, content: content.freeze(), command_checksums }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn combined_checksums_equal_those_of_the_bytes_and_detect_every_damaged_byte() {
        let (mut builder, records) = (EntryBuilder::new(Term(1), LogPoint::default()), [7; 20_000]);
        let mut entries = vec![builder.seal_entry()];
        for lengths in [&[0][..], &[1, 0, 33], &[20_000, 385, 8192]] {
            builder.push_control(&ControlCommand::CloseWriter(WriterId(2)));
            for (sequence, &length) in (1..).zip(lengths) {
                let (start, records) = (builder.end.position, &records[..length]);
                builder.push_batch(&Batch { writer: WriterId(1), sequence, start, records });
            }
            entries.push(builder.seal_entry());
        }
        for entry in entries {
            assert_eq!(entry.checksum, compute_checksum(&entry.content));
            let expected_checksums = entry.iterate_commands().map(|command| match command {
                Command::Batch(Batch { records: bytes, .. }) | Command::Control(bytes) => {
                    compute_checksum(bytes)
                }
            });
            assert_eq!(*entry.command_checksums, Vec::from_iter(expected_checksums));
            let mut bytes = Vec::new();
            entry.encode(&mut bytes);
            assert_eq!(Entry::decode(&mut bytes.clone().into(), 0), Ok(entry));
            for index in 0..bytes.len().min(400) {
                let mut damaged_bytes = bytes.clone();
                damaged_bytes[index] ^= 4;
                assert!(Entry::decode(&mut damaged_bytes.into(), 0).is_err(), "byte {index}");
            }
        }
    }
}
