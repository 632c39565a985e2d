//! The `native` record format, for any engine.
//!
//! A record is its total length (`u16`), a page id (20 bytes), an opcode (`u8`) and operands.
//! Integers are little-endian. Every operation is defined on every page, so no saved record can
//! stop replay.

mod operation;
pub mod slotted;

pub use operation::{COMPUTE_ROUNDS_PER_MICROSECOND, MAX_COMPUTE_ROUNDS, Operation};

use crate::{
    Page, PageId, Position, RecordError, RecordFormat, RecordSink, RecordTraits, RedoError,
    Truncation,
};

/// The bytes of a record before its opcode.
pub const RECORD_HEADER_BYTES: usize = 2 + PageId::ENCODED_BYTES;

/// Appends one record to `batch`, or leaves `batch` unchanged if an operand is out of range.
pub fn encode_record(
    batch: &mut Vec<u8>,
    page_id: PageId,
    operation: Operation<'_>,
) -> Result<(), RecordError> {
    let offset = batch.len();
    operation.validate().map_err(|reason| RecordError { offset, reason })?;
    batch.extend_from_slice(&[0; 2]);
    batch.extend_from_slice(&page_id.to_bytes());
    operation.encode(batch);
    let record_length = (batch.len() - offset) as u16;
    batch[offset..offset + 2].copy_from_slice(&record_length.to_le_bytes());
    Ok(())
}

/// The [`RecordFormat`] of native records.
#[derive(Clone, Copy, Debug, Default)]
pub struct NativeFormat {
    /// Whether new batches may hold the test-only [`Operation::Compute`].
    pub allows_compute: bool,
}

impl NativeFormat {
    /// Passes the first record of `bytes`, which begins at `start`, to `sink`. Returns its length.
    fn split_record(
        &self,
        start: Position,
        bytes: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<usize, String> {
        let Some([low, high, page_id @ ..]) = bytes.first_chunk::<RECORD_HEADER_BYTES>() else {
            return Err(format!(
                "the header needs {RECORD_HEADER_BYTES} bytes, but {} remain",
                bytes.len()
            ));
        };
        let record_length = usize::from(u16::from_le_bytes([*low, *high]));
        let Some(payload) = bytes.get(RECORD_HEADER_BYTES..record_length) else {
            return Err(format!(
                "length {record_length} is outside {RECORD_HEADER_BYTES}..={}",
                bytes.len()
            ));
        };
        let page_id = PageId::from_bytes(page_id);
        let position = start + record_length as u64;
        match Operation::decode(payload)? {
            Operation::Compute { .. } if !self.allows_compute => {
                return Err("the compute operation needs enable_test_features = true".to_owned());
            }
            Operation::Truncate => sink.push_truncation(
                position,
                Truncation {
                    first_file: page_id.file,
                    last_file: page_id.file,
                    block_count: page_id.block,
                },
            ),
            _ => sink.push_record(page_id, position, &[payload]),
        }
        Ok(record_length)
    }
}

impl RecordFormat for NativeFormat {
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        Self { allows_compute: true }.split_new_batch(start, batch, sink)
    }

    fn split_new_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        let mut offset = 0;
        while offset < batch.len() {
            offset += self
                .split_record(start + offset as u64, &batch[offset..], sink)
                .map_err(|reason| RecordError { offset, reason })?;
        }
        Ok(())
    }

    fn has_compact_records(&self) -> bool {
        false
    }

    fn has_costly_records(&self) -> bool {
        self.allows_compute
    }

    fn describe_record(&self, payload: &[u8]) -> RecordTraits {
        Operation::describe_payload(payload)
    }

    fn apply_record(
        &self,
        _page_id: PageId,
        _position: Position,
        payload: &[u8],
        page: &mut Page,
    ) -> Result<(), RedoError> {
        Operation::decode(payload).map_err(RedoError)?.apply(page);
        Ok(())
    }
}
