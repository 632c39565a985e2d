//! A writer that remembers the checksum of every version of every page.

use std::collections::BTreeMap;

use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, PageId, Position, Writer};
use surgepage_format::native::{NativeFormat, RECORD_HEADER_BYTES};
use surgepage_format::{PAGE_SIZE, Page, RecordFormat, compute_checksum, mix_bits};

const PAGE_COUNT: u32 = 2000;

pub struct PageHistory {
    pages: Vec<Page>,
    checksums: Vec<BTreeMap<Position, u32>>,
    /// The end of the log.
    pub end: Position,
}

impl PageHistory {
    pub fn new() -> Self {
        let page_count = PAGE_COUNT as usize;
        Self {
            pages: vec![[0; PAGE_SIZE]; page_count],
            checksums: vec![BTreeMap::new(); page_count],
            end: Position(0),
        }
    }

    /// Appends at least `byte_count` bytes of order-sensitive records.
    pub async fn append_records(&mut self, writer: &Writer, byte_count: u64) {
        let target = self.end + byte_count;
        while self.end < target {
            let mut batch = Vec::new();
            while self.end < target && batch.len() < 1 << 20 {
                let (offset, key) = (batch.len(), mix_bits(self.end.0));
                let page_id = PageId::new(1, key as u32 % PAGE_COUNT);
                let operation = Operation::InsertOrSplit { key, value: &[key as u8; 1000] };
                encode_record(&mut batch, page_id, operation).unwrap();
                self.end = self.end + (batch.len() - offset) as u64;
                let page = &mut self.pages[page_id.block as usize];
                let payload = &batch[offset + RECORD_HEADER_BYTES..];
                NativeFormat::default().apply_record(page_id, self.end, payload, page).unwrap();
                self.checksums[page_id.block as usize].insert(self.end, compute_checksum(page));
            }
            assert_eq!(writer.append(batch).await.unwrap().end, self.end);
        }
    }

    /// Reads every page at `position`.
    pub async fn assert_pages_match(&self, client: &Client, position: Position) {
        self.assert_copy_matches(client, position, position).await
    }

    /// Asserts that another cluster has, at `read_position`, the pages of `position`.
    pub async fn assert_copy_matches(
        &self,
        client: &Client,
        read_position: Position,
        position: Position,
    ) {
        let page_ids: Vec<_> = (0..PAGE_COUNT).map(|block| PageId::new(1, block)).collect();
        let pages = client.get_pages(&page_ids, read_position).await.unwrap();
        for (block, (page, checksums)) in pages.iter().zip(&self.checksums).enumerate() {
            let expected = checksums.range(..=position).next_back().map(|(_, checksum)| *checksum);
            assert_eq!(
                page.as_deref().map(compute_checksum),
                expected,
                "block {block} at {position}"
            );
        }
    }
}
