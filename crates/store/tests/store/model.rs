//! The log that the tests feed to a store, and the pages that it implies.

use std::collections::BTreeMap;

use surgepage_format::native::{self, NativeFormat, Operation};
use surgepage_format::{
    FileId, PAGE_SIZE, Page, PageId, Position, RecordError, RecordFormat, RecordSink, RecordTraits,
    RedoError, Truncation,
};
use surgepage_protocol::page_interval::{PageContent, PageInterval};
use surgepage_protocol::records::{encode_record_entry, encode_truncation_entry};

/// The key of the delete operation on which [`TestFormat`] fails.
pub const FAILING_KEY: u64 = u64::MAX;

/// The first byte of a payload of any size, whose second byte is its redo time in units of 10 us.
const SYNTHETIC_OPCODE: u8 = 200;

/// The native format, with one operation that fails in redo and one of any size and cost.
pub struct TestFormat;

const NATIVE: NativeFormat = NativeFormat { allows_compute: true };

impl RecordFormat for TestFormat {
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        NATIVE.split_batch(start, batch, sink)
    }

    fn describe_record(&self, payload: &[u8]) -> RecordTraits {
        match payload {
            [SYNTHETIC_OPCODE, cost, ..] => {
                RecordTraits { initializes_page: false, cost_nanos: u32::from(*cost) * 10_000 }
            }
            _ => NATIVE.describe_record(payload),
        }
    }

    fn apply_record(
        &self,
        page_id: PageId,
        position: Position,
        payload: &[u8],
        page: &mut Page,
    ) -> Result<(), RedoError> {
        if Operation::decode(payload) == Ok(Operation::Delete { key: FAILING_KEY }) {
            return Err(RedoError("the test record fails".to_owned()));
        }
        if let [SYNTHETIC_OPCODE, .., last] = payload {
            // The result depends on the order of the records, and on how often each is applied.
            let digest = page.last_chunk_mut().unwrap();
            let input = payload.len() as u64 + u64::from(*last);
            *digest =
                u64::from_le_bytes(*digest).wrapping_mul(31).wrapping_add(input).to_le_bytes();
            return Ok(());
        }
        NATIVE.apply_record(page_id, position, payload, page)
    }
}

#[derive(Default)]
pub struct ModelLog {
    pub end: Position,
    records: Vec<(Position, PageId, Vec<u8>)>,
    truncations: BTreeMap<Position, Truncation>,
    /// The indexes of each page's records, truncations included.
    pub pages: BTreeMap<PageId, Vec<usize>>,
}

impl ModelLog {
    pub fn append_record(&mut self, page_id: PageId, operation: Operation<'_>) {
        let mut record = Vec::new();
        native::encode_record(&mut record, page_id, operation).unwrap();
        if operation == Operation::Truncate {
            let PageId { file, block } = page_id;
            return self.append_truncation(Truncation {
                first_file: file,
                last_file: file,
                block_count: block,
            });
        }
        self.append_payload(page_id, record.split_off(native::RECORD_HEADER_BYTES));
    }

    /// Appends a record of `byte_count` bytes, at least 2, with a redo time of `cost` times 10 us.
    pub fn append_synthetic_record(&mut self, page_id: PageId, byte_count: usize, cost: u8) {
        let mut payload = vec![self.records.len() as u8; byte_count];
        payload[..2].copy_from_slice(&[SYNTHETIC_OPCODE, cost]);
        self.append_payload(page_id, payload);
    }

    pub fn append_truncation(&mut self, truncation: Truncation) {
        let (page_id, mut record) = (PageId::new(0, 0), Vec::new());
        native::encode_record(&mut record, page_id, Operation::Truncate).unwrap();
        self.end = self.end + record.len() as u64;
        for (_, indexes) in self.pages.iter_mut().filter(|page| truncation.removes_page(*page.0)) {
            indexes.push(self.records.len());
        }
        self.truncations.insert(self.end, truncation);
        self.records.push((self.end, page_id, record.split_off(native::RECORD_HEADER_BYTES)));
    }

    fn append_payload(&mut self, page_id: PageId, payload: Vec<u8>) {
        self.end = self.end + (native::RECORD_HEADER_BYTES + payload.len()) as u64;
        self.pages.entry(page_id).or_default().push(self.records.len());
        self.records.push((self.end, page_id, payload));
    }

    /// Returns the end and the entries of a frame of at most `max_count` records after `start`.
    pub fn encode_entries(
        &self,
        start: Position,
        max_count: usize,
        is_held: impl Fn(PageId) -> bool,
    ) -> (Position, Vec<u8>) {
        let (mut end, mut entries) = (start, Vec::new());
        let first_index = self.records.partition_point(|record| record.0 <= start);
        for (position, page_id, payload) in self.records[first_index..].iter().take(max_count) {
            end = *position;
            if let Some(&truncation) = self.truncations.get(position) {
                encode_truncation_entry(&mut entries, end, truncation);
            } else if is_held(*page_id) {
                encode_record_entry(&mut entries, *page_id, end, &[payload]);
            }
        }
        (end, entries)
    }

    fn list_page_records(
        &self,
        page_id: PageId,
        position: Position,
    ) -> impl DoubleEndedIterator<Item = &[u8]> {
        let indexes = self.pages.get(&page_id).map_or(&[][..], Vec::as_slice);
        let count = indexes.partition_point(|index| self.records[*index].0 <= position);
        indexes[..count].iter().map(|index| &self.records[*index].2[..])
    }

    pub fn get_page(&self, page_id: PageId, position: Position) -> PageContent {
        let mut state = PageContent::Absent;
        for payload in self.list_page_records(page_id, position) {
            let mut page = match (Operation::decode(payload), state) {
                (Ok(Operation::Truncate), _) => {
                    state = PageContent::Absent;
                    continue;
                }
                (Ok(Operation::Image(_)), _) | (_, PageContent::Absent) => {
                    Some(Box::new([0; PAGE_SIZE]))
                }
                (_, PageContent::Image(page)) => Some(page),
                (_, PageContent::RedoFailed | PageContent::Damaged) => None,
            };
            page.take_if(|page| TestFormat.apply_record(page_id, position, payload, page).is_err());
            state = page.map_or(PageContent::RedoFailed, PageContent::Image);
        }
        state
    }

    /// Returns the interval of the page that ends at `position`, with at most `max_record_count`.
    pub fn get_interval(
        &self,
        page_id: PageId,
        position: Position,
        max_record_count: usize,
    ) -> PageInterval {
        let indexes = self.pages.get(&page_id).map_or(&[][..], Vec::as_slice);
        let records = indexes.iter().map(|index| &self.records[*index]);
        let mut records: Vec<_> = records.filter(|record| record.0 <= position).collect();
        let is_truncation = |payload: &[u8]| Operation::decode(payload) == Ok(Operation::Truncate);
        let newest = records.iter().rev().take_while(|record| !is_truncation(&record.2));
        let tail = records.split_off(records.len() - newest.take(max_record_count).count());
        let start = records.last().map_or(Position(0), |record| record.0);
        let mut interval =
            PageInterval::new(start, records.is_empty(), self.get_page(page_id, start));
        tail.iter().for_each(|(position, _, payload)| interval.push_record(*position, payload));
        interval
    }

    pub fn is_present(&self, page_id: PageId, position: Position) -> bool {
        let last_record = self.list_page_records(page_id, position).next_back();
        last_record.is_some_and(|payload| Operation::decode(payload) != Ok(Operation::Truncate))
    }

    pub fn get_file_size(&self, file: FileId, position: Position) -> u64 {
        let last_page = self
            .pages
            .keys()
            .rfind(|page_id| page_id.file == file && self.is_present(**page_id, position));
        last_page.map_or(0, |page_id| u64::from(page_id.block) + 1)
    }
}
