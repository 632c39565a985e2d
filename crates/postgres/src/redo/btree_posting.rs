//! B-tree posting tuples: one key, followed by the sorted TIDs of several heap tuples.
//!
//! The TID field of a posting tuple holds the list's offset and length instead.

use crate::bytes::{Fields, PageBuffer, Result, check_field, extend_buffer};
use crate::page::{INDEX_TUPLE_INFO, INDEX_TUPLE_LENGTH_MASK, Tid, encode_tid, read_block};

/// A flag of the tuple's info field.
pub(super) const TID_IS_METADATA: u16 = 0x2000;
const IS_POSTING: u16 = 0x2000;
const TID_COUNT_MASK: u16 = 0x0fff;
const TID_BYTES: usize = size_of::<Tid>();

/// A plain or posting tuple of a leaf page.
pub(super) struct LeafTuple<'a> {
    /// The tuple's header and key.
    pub key: &'a [u8],
    pub tids: &'a [Tid],
}

impl<'a> LeafTuple<'a> {
    pub fn decode(tuple: &'a [u8]) -> Result<Self> {
        let list_info = tuple.read_u16(4)?;
        if tuple.read_u16(INDEX_TUPLE_INFO)? & TID_IS_METADATA == 0 || list_info & IS_POSTING == 0 {
            return Ok(Self { key: tuple, tids: tuple.get_range(0, TID_BYTES)?.as_chunks().0 });
        }
        let key = tuple.get_range(0, read_block(tuple, 0)? as usize)?;
        let list_bytes = TID_BYTES * usize::from(list_info & TID_COUNT_MASK);
        Ok(Self { key, tids: tuple.get_range(key.len(), list_bytes)?.as_chunks().0 })
    }
}

/// Completes the header of a `tuple` that holds `key_length` bytes of key and then its TIDs. With
/// one TID, it becomes a plain tuple.
pub(super) fn finish_tuple(tuple: &mut PageBuffer, key_length: usize) -> Result {
    let first_tid = tuple.read_array(key_length)?;
    let (tid_field, flag) = match (tuple.len() - key_length) / TID_BYTES {
        1 => {
            tuple.truncate(key_length);
            (first_tid, 0)
        }
        tid_count => {
            let padding_length = tuple.len().wrapping_neg() % 8;
            extend_buffer(tuple, &[0; 8][..padding_length])?;
            (encode_tid(key_length as u32, tid_count as u16 | IS_POSTING), TID_IS_METADATA)
        }
    };
    let info = flag | tuple.len() as u16;
    tuple.write_bytes(0, &tid_field)?;
    tuple.update_flags(INDEX_TUPLE_INFO, INDEX_TUPLE_LENGTH_MASK | TID_IS_METADATA, info)
}

/// Inserts `tid` at `tid_index` in a posting tuple, and removes and returns its last TID.
pub(super) fn displace_tid(posting_tuple: &mut [u8], tid_index: u16, tid: Tid) -> Result<Tid> {
    let LeafTuple { key, tids } = LeafTuple::decode(posting_tuple)?;
    check_field((1..tids.len()).contains(&tid_index.into()), "posting list index", tid_index)?;
    let offset = key.len() + TID_BYTES * usize::from(tid_index);
    let last_offset = key.len() + TID_BYTES * (tids.len() - 1);
    let last_tid = posting_tuple.read_array(last_offset)?;
    posting_tuple.move_range(offset, last_offset, offset + TID_BYTES)?;
    posting_tuple.write_bytes(offset, &tid)?;
    Ok(last_tid)
}
