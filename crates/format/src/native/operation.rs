//! The encoding and the redo of each native operation.

use super::slotted::{self, MAX_VALUE_BYTES};
use crate::{PAGE_SIZE, Page, RecordTraits, compute_checksum, mix_bits};

/// The rounds of [`Operation::Compute`] that nominally take one microsecond.
pub const COMPUTE_ROUNDS_PER_MICROSECOND: u32 = 210;

/// The largest round count, nominally 1 ms. One record is never split across replay quanta.
pub const MAX_COMPUTE_ROUNDS: u32 = 1000 * COMPUTE_ROUNDS_PER_MICROSECOND;

const IMAGE: u8 = 1;
const WRITE: u8 = 2;
const INSERT: u8 = 3;
const INSERT_OR_SPLIT: u8 = 4;
const DELETE: u8 = 5;
const TRUNCATE: u8 = 6;
const COMPUTE: u8 = 7;

/// A change to a page. Operands are encoded in field order; a byte string runs to the record's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    /// Opcode 1. Replaces the page.
    Image(&'a Page),
    /// Opcode 2. Overwrites a byte range.
    Write {
        /// The offset of the first byte.
        offset: u16,
        /// The new bytes, which must end inside the page.
        data: &'a [u8],
    },
    /// Opcode 3. Inserts an entry into a [`slotted`] page, if the entry fits.
    Insert {
        /// The sort key. The entry goes after entries with an equal key.
        key: u64,
        /// At most [`MAX_VALUE_BYTES`] bytes.
        value: &'a [u8],
    },
    /// Opcode 4. Like [`Self::Insert`], but removes the upper half of the entries until the new
    /// one fits, as a B-tree split does to its left page.
    InsertOrSplit {
        /// The sort key.
        key: u64,
        /// At most [`MAX_VALUE_BYTES`] bytes.
        value: &'a [u8],
    },
    /// Opcode 5. Removes the first entry with a key from a [`slotted`] page, if there is one.
    Delete {
        /// The sort key.
        key: u64,
    },
    /// Opcode 6. Removes the record's page and every later page of its file.
    Truncate,
    /// Opcode 7, for tests. Mixes `data` into the page's first 8 bytes with serial computation.
    Compute {
        /// At most [`MAX_COMPUTE_ROUNDS`].
        round_count: u32,
        /// At most [`PAGE_SIZE`] bytes.
        data: &'a [u8],
    },
}

impl<'a> Operation<'a> {
    /// Decodes an opcode and its operands. The error is the rule that `payload` breaks.
    #[inline(always)]
    pub fn decode(payload: &'a [u8]) -> Result<Self, String> {
        let (&opcode, operands) = payload.split_first().ok_or("the opcode is missing")?;
        let operation = match opcode {
            IMAGE => operands.try_into().ok().map(Self::Image),
            WRITE => operands
                .split_first_chunk()
                .map(|(offset, data)| Self::Write { offset: u16::from_le_bytes(*offset), data }),
            INSERT => operands
                .split_first_chunk()
                .map(|(key, value)| Self::Insert { key: u64::from_le_bytes(*key), value }),
            INSERT_OR_SPLIT => operands
                .split_first_chunk()
                .map(|(key, value)| Self::InsertOrSplit { key: u64::from_le_bytes(*key), value }),
            DELETE => {
                operands.try_into().ok().map(|key| Self::Delete { key: u64::from_le_bytes(key) })
            }
            TRUNCATE => operands.is_empty().then_some(Self::Truncate),
            COMPUTE => operands.split_first_chunk().map(|(count, data)| Self::Compute {
                round_count: u32::from_le_bytes(*count),
                data,
            }),
            _ => return Err(format!("opcode {opcode} is unknown")),
        };
        let operation = operation.ok_or_else(|| {
            format!("opcode {opcode} cannot have {} operand bytes", operands.len())
        })?;
        operation.validate()?;
        Ok(operation)
    }

    #[inline(always)]
    pub(super) fn validate(&self) -> Result<(), String> {
        let check_limit = |name: &str, value: usize, limit: usize| {
            if value <= limit {
                Ok(())
            } else {
                Err(format!("{name} is {value}, above the limit of {limit}"))
            }
        };
        match *self {
            Self::Write { offset, data } => {
                check_limit("the write's end offset", usize::from(offset) + data.len(), PAGE_SIZE)
            }
            Self::Insert { value, .. } | Self::InsertOrSplit { value, .. } => {
                check_limit("the value length", value.len(), MAX_VALUE_BYTES)
            }
            Self::Compute { round_count, data } => {
                check_limit("round_count", round_count as usize, MAX_COMPUTE_ROUNDS as usize)?;
                check_limit("the data length", data.len(), PAGE_SIZE)
            }
            Self::Image(_) | Self::Delete { .. } | Self::Truncate => Ok(()),
        }
    }

    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        let (opcode, integer, bytes): (u8, &[u8], &[u8]) = match *self {
            Self::Image(page) => (IMAGE, &[], page),
            Self::Write { offset, data } => (WRITE, &offset.to_le_bytes(), data),
            Self::Insert { key, value } => (INSERT, &key.to_le_bytes(), value),
            Self::InsertOrSplit { key, value } => (INSERT_OR_SPLIT, &key.to_le_bytes(), value),
            Self::Delete { key } => (DELETE, &key.to_le_bytes(), &[]),
            Self::Truncate => (TRUNCATE, &[], &[]),
            Self::Compute { round_count, data } => (COMPUTE, &round_count.to_le_bytes(), data),
        };
        output.push(opcode);
        output.extend_from_slice(integer);
        output.extend_from_slice(bytes);
    }

    /// Returns the traits of the operation in `payload`. It decodes only the opcodes whose traits
    /// differ, because a branch for each opcode is often mispredicted.
    #[inline(always)]
    pub(super) fn describe_payload(payload: &'a [u8]) -> RecordTraits {
        let has_own_traits = matches!(payload.first(), Some(&(IMAGE | COMPUTE)));
        let (initializes_page, cost_nanos) = match has_own_traits.then(|| Self::decode(payload)) {
            Some(Ok(Self::Image(_))) => (true, 500),
            Some(Ok(Self::Compute { round_count, .. })) => {
                (false, 100 + round_count * 1000 / COMPUTE_ROUNDS_PER_MICROSECOND)
            }
            _ => (false, 100),
        };
        RecordTraits { initializes_page, cost_nanos }
    }

    #[inline(always)]
    pub(super) fn apply(&self, page: &mut Page) {
        match *self {
            Self::Image(image) => *page = *image,
            Self::Write { offset, data } => {
                page[usize::from(offset)..][..data.len()].copy_from_slice(data)
            }
            Self::Insert { key, value } => {
                update_digest(page, key, 1);
                slotted::try_insert_entry(page, key, value);
            }
            Self::InsertOrSplit { key, value } => {
                update_digest(page, key, 1);
                while !slotted::try_insert_entry(page, key, value) {
                    slotted::remove_upper_half(page);
                }
            }
            Self::Delete { key } => {
                update_digest(page, !key, 1);
                slotted::delete_entry(page, key);
            }
            Self::Truncate => page.fill(0),
            Self::Compute { round_count, data } => {
                update_digest(page, compute_checksum(data).into(), round_count + 1)
            }
        }
    }
}

/// Folds `input` into the page's first 8 bytes, so that they depend on the order of operations.
fn update_digest(page: &mut Page, input: u64, round_count: u32) {
    let digest_bytes = page.first_chunk_mut().expect("a page has at least 8 bytes");
    let mut digest = u64::from_le_bytes(*digest_bytes) ^ input;
    for _ in 0..round_count {
        digest = mix_bits(digest.wrapping_add(0x9e37_79b9_7f4a_7c15));
    }
    *digest_bytes = digest.to_le_bytes();
}
