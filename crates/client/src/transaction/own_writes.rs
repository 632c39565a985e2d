//! Applies a transaction's own native records to the pages that it reads.

use std::collections::BTreeMap;

use bytes::Bytes;
use surgepage_format::native::NativeFormat;
use surgepage_format::{
    PAGE_SIZE, PageId, Position, RecordError, RecordFormat, RecordSink, Truncation,
};

#[derive(Default)]
pub(super) struct OwnWrites {
    /// How much of the batch is indexed. A transaction that reads first indexes nothing.
    indexed_bytes: usize,
    /// The payloads of each page since its last truncation.
    payloads: BTreeMap<PageId, Vec<Vec<u8>>>,
    truncations: Vec<Truncation>,
}

impl OwnWrites {
    /// Indexes the records that were added to `batch` since the last call.
    pub fn index_records(&mut self, batch: &[u8]) -> Result<(), RecordError> {
        let start = std::mem::replace(&mut self.indexed_bytes, batch.len());
        NativeFormat::default().split_batch(Position(0), &batch[start..], self)
    }

    /// Returns what the indexed records make of `saved_page`.
    pub fn apply_records(&self, page_id: PageId, saved_page: Option<Bytes>) -> Option<Bytes> {
        let is_truncated = self.truncations.iter().any(|own| own.removes_page(page_id));
        let base = saved_page.filter(|_| !is_truncated);
        let Some(payloads) = self.payloads.get(&page_id) else { return base };
        let mut page = base.map_or_else(|| vec![0; PAGE_SIZE], |page| page.to_vec());
        for payload in payloads {
            let image = page.first_chunk_mut().expect("a page has PAGE_SIZE bytes");
            (NativeFormat::default().apply_record(page_id, Position(0), payload, image))
                .expect("a record that splits also applies");
        }
        Some(page.into())
    }
}

impl RecordSink for OwnWrites {
    fn push_record(&mut self, page_id: PageId, _: Position, payload_parts: &[&[u8]]) {
        self.payloads.entry(page_id).or_default().push(payload_parts.concat());
    }

    fn push_truncation(&mut self, _: Position, truncation: Truncation) {
        self.payloads.retain(|page_id, _| !truncation.removes_page(*page_id));
        self.truncations.push(truncation);
    }
}
