//! A writer that remembers the checksum of every version of every page.

use std::collections::BTreeMap;

use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, PageId, Position, Writer};
use surgepage_format::native::{NativeFormat, RECORD_HEADER_BYTES};
use surgepage_format::{PAGE_SIZE, Page, RecordFormat, compute_checksum, mix_bits};

const PAGE_COUNT: u32 = 2000;

#[derive(Clone)]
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
            let (start, batch_bytes) = (self.end, target.bytes_since(self.end).min(1 << 20));
            let append = async |batch: Vec<u8>| {
                let appended = writer.append(batch).await.unwrap();
                assert_eq!(appended.start, start);
                appended.end
            };
            self.append_batch(batch_bytes, append).await;
        }
    }

    /// Passes one batch of at least `byte_count` bytes to `append`, which returns its end. Other
    /// writers may have appended to other files since the previous batch.
    pub async fn append_batch(
        &mut self,
        byte_count: u64,
        append: impl AsyncFnOnce(Vec<u8>) -> Position,
    ) {
        let (mut batch, mut records) = (Vec::new(), Vec::new());
        while (batch.len() as u64) < byte_count {
            let (offset, key) = (batch.len(), mix_bits(self.end.0 + batch.len() as u64));
            let page_id = PageId::new(1, key as u32 % PAGE_COUNT);
            let operation = Operation::InsertOrSplit { key, value: &[key as u8; 1000] };
            encode_record(&mut batch, page_id, operation).unwrap();
            records.push((page_id, offset + RECORD_HEADER_BYTES..batch.len()));
        }
        self.end = append(batch.clone()).await;
        for (page_id, payload_range) in records {
            let position = Position(self.end.0 - (batch.len() - payload_range.end) as u64);
            let page = &mut self.pages[page_id.block as usize];
            let payload = &batch[payload_range];
            NativeFormat::default().apply_record(page_id, position, payload, page).unwrap();
            self.checksums[page_id.block as usize].insert(position, compute_checksum(page));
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
