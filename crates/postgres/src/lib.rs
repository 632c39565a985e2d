//! The `postgres` record format: PostgreSQL 18 WAL in, exact PostgreSQL pages out.
//!
//! Positions are LSNs. A batch is the raw WAL between two record ends, page headers and padding
//! included, and [`WalCutter`] finds those ends in a byte stream. `split` turns each record into
//! one `payload` for each page that it changes, and `redo` applies a payload to that page alone.

mod bytes;
pub mod capture;
mod image;
mod import;
pub mod large_record;
mod page;
mod payload;
mod redo;
mod relation;
mod split;
pub mod wal;

pub use import::encode_import_record;
pub use page::checksum::compute_page_checksum;
pub use relation::{Fork, RelationFile, SEGMENT_BLOCKS};
pub use split::create_padding_tail;
use surgepage_format::{
    LogTail, Page, PageId, Position, RecordError, RecordFormat, RecordSink, RecordTraits,
    RedoError, TailState,
};
pub use wal::{Lsn, WalCutter, WalError, WalIdentity};

/// The [`RecordFormat`] of PostgreSQL 18 WAL.
#[derive(Clone, Copy, Debug, Default)]
pub struct PostgresFormat;

fn split_wal(
    start: Position,
    batch: &[u8],
    mut continuity: Option<&mut split::Continuity>,
    sink: &mut dyn RecordSink,
) -> Result<(), RecordError> {
    split::split_batch(start, batch, continuity.as_deref_mut(), sink).or_else(|error| {
        let result =
            (error.offset == 0).then(|| large_record::split_part(start, batch, continuity, sink));
        let result = result.flatten().ok_or(error)?;
        result.map_err(|error| RecordError { offset: 0, reason: error.to_string() })
    })
}

impl RecordFormat for PostgresFormat {
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        split_wal(start, batch, None, sink)
    }

    fn split_new_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        self.split_next_batch(LogTail::Unknown, start, batch, sink).map(drop)
    }

    fn split_next_batch(
        &self,
        tail: LogTail,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<Option<TailState>, RecordError> {
        let mut continuity = split::Continuity::new(tail, start, batch);
        split_wal(start, batch, Some(&mut continuity), sink)?;
        Ok(Some(continuity.encode_state()))
    }

    fn has_compact_records(&self) -> bool {
        false
    }

    fn has_costly_records(&self) -> bool {
        false
    }

    fn describe_record(&self, payload: &[u8]) -> RecordTraits {
        payload::describe_payload(payload)
    }

    fn apply_record(
        &self,
        page_id: PageId,
        position: Position,
        payload: &[u8],
        page: &mut Page,
    ) -> Result<(), RedoError> {
        redo::apply_payload(page_id.block, position, payload, page).map_err(|cause| {
            let file = RelationFile::from_file_id(page_id.file).unwrap_or_default();
            RedoError(format!(
                "redo of {} at {} failed on block {} of relation {file}: {cause}",
                payload::get_payload_name(payload),
                Lsn(position),
                page_id.block
            ))
        })
    }

    fn finish_page(&self, page_id: PageId, page: &mut Page) {
        page::checksum::set_page_checksum(page, page_id.block);
    }
}
