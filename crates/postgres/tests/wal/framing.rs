//! Tests of batch cutting and refusals on constructed WAL. They need no PostgreSQL.

use surgepage_format::{LogTail, PAGE_SIZE, Position, RecordError, RecordFormat, compute_checksum};
use surgepage_postgres::capture::PageSet;
use surgepage_postgres::large_record::{
    MAX_PART_BYTES, decode_part, encode_parts, find_incomplete_record,
};
use surgepage_postgres::{
    Fork, PostgresFormat, RelationFile, WalCutter, WalError, WalIdentity, encode_import_record,
};

use crate::bad_input::CheckingSink;

const IDENTITY: WalIdentity = WalIdentity { system_id: 77, timeline: 3, segment_bytes: 1 << 20 };
const START: Position = Position(1 << 20);
const TABLE: RelationFile =
    RelationFile { tablespace: 1663, database: 5, relation: 16_384, fork: Fork::Main };
const HEAP: u8 = 10;
const LOGICAL_MESSAGE: u8 = 21;

/// Writes WAL from [`START`].
pub struct WalBuilder {
    bytes: Vec<u8>,
    last_record_start: u64,
}

impl WalBuilder {
    pub fn new() -> Self {
        Self { bytes: Vec::new(), last_record_start: 0 }
    }

    fn push_page_header(&mut self, flags: u64, remaining_bytes: usize) {
        let is_long = self.bytes.len().is_multiple_of(IDENTITY.segment_bytes as usize);
        let flags = flags | if is_long { 2 } else { 0 };
        let words = [
            0xd118 | flags << 16 | u64::from(IDENTITY.timeline) << 32,
            START.0 + self.bytes.len() as u64,
            remaining_bytes as u64,
            IDENTITY.system_id,
            u64::from(IDENTITY.segment_bytes) | 8192 << 32,
        ];
        let word_count = if is_long { 5 } else { 3 };
        self.bytes.extend(words[..word_count].iter().flat_map(|word| word.to_le_bytes()));
    }

    pub fn push_record(&mut self, manager: u8, info: u8, body: &[u8]) {
        if self.bytes.len().is_multiple_of(8192) {
            self.push_page_header(0, 0);
        }
        let mut header = encode_words(&[24 + body.len() as u32, 900]);
        header.extend(self.last_record_start.to_le_bytes());
        header.extend([info, manager, 0, 0]);
        header.extend(compute_checksum(&[body, &header].concat()).to_le_bytes());
        self.last_record_start = START.0 + self.bytes.len() as u64;
        let record = [&header, body].concat();
        let mut remainder = &record[..];
        while let Some(fragment) = remainder.split_off(..8192 - self.bytes.len() % 8192) {
            self.bytes.extend(fragment);
            if !remainder.is_empty() {
                self.push_page_header(1, remainder.len());
            }
        }
        self.bytes.extend(remainder);
        self.bytes.resize(self.bytes.len().next_multiple_of(8), 0);
    }

    fn push_main_data(&mut self, manager: u8, info: u8, main_data: &[u8]) {
        let length = (main_data.len() as u32).to_le_bytes();
        self.push_record(manager, info, &[&[254][..], &length, main_data].concat());
    }

    /// Pushes a record whose only reference is `block` of [`TABLE`].
    fn push_page_record(&mut self, manager: u8, info: u8, block: u32, main_data: &[u8]) {
        let reference = encode_words(&[0, TABLE.tablespace, TABLE.database, TABLE.relation, block]);
        let body = [&reference[..], &[255, main_data.len() as u8], main_data].concat();
        self.push_record(manager, info, &body);
    }

    pub fn split_batch(&self) -> Result<CheckingSink, RecordError> {
        let mut sink = CheckingSink::default();
        PostgresFormat.split_new_batch(START, &self.bytes, &mut sink).map(|()| sink)
    }

    fn get_refusal(&self) -> String {
        self.split_batch().err().expect("the batch was accepted").reason
    }
}

fn encode_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

fn build_messages(lengths: impl IntoIterator<Item = usize>) -> WalBuilder {
    let mut builder = WalBuilder::new();
    for length in lengths {
        builder.push_main_data(LOGICAL_MESSAGE, 0, &vec![0xab; length]);
    }
    builder
}

fn append_batch(tail: LogTail, start: Position, batch: &[u8]) -> Result<LogTail, RecordError> {
    let state = PostgresFormat.split_next_batch(tail, start, batch, &mut CheckingSink::default());
    Ok(LogTail::Known(state?.unwrap()))
}

/// Appends `wal` in batches that meet at `offsets`, and returns why the last one is refused.
fn get_last_refusal(mut tail: LogTail, wal: &[u8], offsets: &[usize]) -> String {
    let mut start = 0;
    for &end in offsets {
        tail = append_batch(tail, START + start as u64, &wal[start..end]).unwrap();
        start = end;
    }
    append_batch(tail, START + start as u64, &wal[start..]).unwrap_err().reason
}

#[test]
fn batch_that_does_not_continue_the_previous_one_is_refused() {
    const FULL_PAGE: usize = 8192 - 40 - 29;
    let mut wal = build_messages([FULL_PAGE]).bytes;
    wal.resize(2 * 8192, 0);
    assert!(get_last_refusal(LogTail::Empty, &wal, &[8192]).contains("zeros instead"));
    assert!(get_last_refusal(LogTail::Empty, &wal[8192..], &[]).contains("zeros instead"));

    let [first_end, second_end] = [1, 2].map(|count| build_messages(vec![100; count]).bytes.len());
    let mut wal = build_messages([100; 3]).bytes;
    wal.drain(first_end..second_end);
    assert!(get_last_refusal(LogTail::Empty, &wal, &[first_end]).contains("does not link back"));

    let mut builder = build_messages([100]);
    builder.push_record(0, 0x40, &[]);
    let mut wal = builder.bytes.clone();
    wal.resize((1 << 20) + 8192, 0);
    assert!(get_last_refusal(LogTail::Empty, &wal, &[8192, 1 << 20]).contains("zeros instead"));
    builder.bytes.resize(2 * 8192, 0);
    builder.push_main_data(LOGICAL_MESSAGE, 0, b"inside the padding");
    let refusal = get_last_refusal(LogTail::Empty, &builder.bytes, &[2 * 8192]);
    assert!(refusal.contains("a record in the padding"), "{refusal}");

    // After a false declaration, the next record shows that the zeros were no padding.
    let mut builder = build_messages([100]);
    builder.bytes.resize(1 << 20, 0);
    builder.push_main_data(LOGICAL_MESSAGE, 0, b"after the zeros");
    builder.bytes[..8192].fill(0);
    let refusal = get_last_refusal(LogTail::Unknown, &builder.bytes[..1 << 20], &[]);
    assert!(refusal.contains("zeros instead"), "{refusal}");
    let tail = LogTail::Known(surgepage_postgres::create_padding_tail(IDENTITY, START + 8192));
    let tail = append_batch(tail, START + 8192, &builder.bytes[8192..1 << 20]).unwrap();
    let mut builder = build_messages([8192, 100]);
    builder.bytes.resize(1 << 20, 0);
    builder.push_main_data(LOGICAL_MESSAGE, 0, b"after the zeros");
    let error = append_batch(tail, START + (1 << 20), &builder.bytes[1 << 20..]).unwrap_err();
    assert!(error.reason.contains("does not link back"), "{error}");
}

#[test]
fn large_record_is_completed_or_abandoned_before_the_next_one() {
    // The second length leaves only the first 8 bytes of the large record on its page.
    for (first_length, link_offset) in [(100, 8), (8192 - 40 - 29 - 8, 8 + 24)] {
        let small_record = build_messages([first_length]);
        let offset = small_record.bytes.len();
        let mut wal = build_messages([first_length, MAX_PART_BYTES + 50_000]).bytes;
        let lengths = encode_parts(START + offset as u64, &mut wal[offset..], 0).unwrap();
        let (part_end, end) = (offset + lengths[0], wal.len());
        let append_parts = |wal: &[u8], ends: &[usize]| {
            ends.windows(2).try_fold(LogTail::Empty, |tail, range| {
                append_batch(tail, START + range[0] as u64, &wal[range[0]..range[1]])
            })
        };
        let next_wal = build_messages([first_length, MAX_PART_BYTES + 50_000, 100]).bytes;
        let completed = [&wal, &next_wal[end..]].concat();
        append_parts(&completed, &[0, offset, part_end, end, completed.len()]).unwrap();
        let error = append_parts(&wal, &[part_end, end]).unwrap_err();
        assert!(error.reason.contains("lacks the start"), "{error}");
        for flags in [8, 0] {
            let mut builder = WalBuilder { bytes: wal[..part_end].to_vec(), ..small_record };
            builder.push_page_header(flags, 0);
            builder.push_main_data(LOGICAL_MESSAGE, 0, b"after a crash");
            let result = append_parts(&builder.bytes, &[0, offset, part_end, builder.bytes.len()]);
            assert_eq!(result.is_ok(), flags == 8, "{result:?}");
        }
        wal[offset + link_offset] ^= 8;
        assert!(
            get_last_refusal(LogTail::Empty, &wal[..part_end], &[offset]).contains("link back")
        );
    }
}

#[test]
fn cuts_valid_batches_from_any_chunks_and_resumes_after_each() {
    for seed in 0..40 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut builder = build_messages((0..300).map(|index| random.usize(1..2 << (index % 15))));
        builder.push_record(0, 0x40, &[]);
        builder.bytes.resize(builder.bytes.len().next_multiple_of(1 << 20), 0);
        builder.push_main_data(LOGICAL_MESSAGE, 0, b"after the switch");
        let mut cutter = WalCutter::new(IDENTITY, START);
        let (mut offset, mut end, mut tail) = (0, 0, LogTail::Empty);
        while offset < builder.bytes.len() {
            end = builder.bytes.len().min(end + random.usize(..6000));
            let (start, available) = (cutter.get_position(), &builder.bytes[offset..end]);
            let length = cutter.cut_batch(available, random.usize(..20_000)).unwrap();
            tail = append_batch(tail, start, &available[..length]).unwrap();
            offset += length;
            // After a forced recovery the state can be unknown, and the writer declares padding.
            if random.u8(..8) == 0 {
                let state =
                    surgepage_postgres::create_padding_tail(IDENTITY, cutter.get_position());
                let is_padding = builder.bytes[offset..].starts_with(&[0; 8]);
                tail = if is_padding { LogTail::Known(state) } else { LogTail::Unknown };
            }
            if random.bool() {
                cutter = WalCutter::new(IDENTITY, START + offset as u64);
            }
        }
        assert_eq!(cutter.get_position(), START + builder.bytes.len() as u64);
    }
}

#[test]
fn new_batch_with_a_zeroed_or_missing_record_is_refused() {
    let [first_end, second_end, end] =
        [1, 2, 3].map(|count| build_messages(vec![100; count]).bytes.len());
    for range in [0..first_end, first_end..second_end, second_end..end] {
        let mut builder = build_messages([100; 3]);
        builder.bytes[range].fill(0);
        assert!(builder.get_refusal().contains("zeros instead of a record"));
        PostgresFormat.split_batch(START, &builder.bytes, &mut CheckingSink::default()).unwrap();
    }
    let mut builder = build_messages([100; 3]);
    builder.bytes.drain(first_end..second_end);
    assert!(builder.get_refusal().contains("does not link back"));
}

#[test]
fn stops_at_the_unwritten_tail_of_a_page() {
    let mut wal = build_messages([100, 200]).bytes;
    let written_length = wal.len();
    wal.resize(8192, 0);
    let mut cutter = WalCutter::new(IDENTITY, START);
    assert_eq!(cutter.cut_batch(&wal, usize::MAX), Ok(written_length));
    let result = cutter.cut_batch(&wal[written_length..], usize::MAX);
    assert!(matches!(result, Err(WalError::Corrupt { .. })));
}

#[test]
fn batch_ends_before_its_limit_of_new_pages_but_takes_any_changes_of_old_ones() {
    const INITIALIZED_FLAG: u32 = 0x40 << 8;
    let (mut builder, mut ends) = (WalBuilder::new(), Vec::new());
    for relation in 0..7 {
        let reference = [INITIALIZED_FLAG, TABLE.tablespace, TABLE.database, relation, 0];
        builder.push_record(HEAP, 0x80, &encode_words(&reference));
        (0..10).for_each(|block| builder.push_page_record(HEAP, 0x50, block, &[1, 0]));
        ends.push(builder.bytes.len());
    }
    let (mut cutter, mut offset) = (WalCutter::new(IDENTITY, START), 0);
    for expected_end in [ends[2], ends[5], ends[6]] {
        offset += cutter.cut_batch_by_new_pages(&builder.bytes[offset..], usize::MAX, 3).unwrap();
        assert_eq!(offset, expected_end);
    }
}

#[test]
fn skips_a_record_that_a_crash_cut_short() {
    let mut builder = build_messages([100]);
    let last_record_start = builder.last_record_start;
    builder.push_main_data(LOGICAL_MESSAGE, 0, &[1; 30_000]);
    builder.bytes.truncate(2 * 8192);
    builder.last_record_start = last_record_start;
    builder.push_page_header(8, 0);
    builder.push_page_record(HEAP, 0x50, 4, &[1, 0]);
    let length = WalCutter::new(IDENTITY, START).cut_batch(&builder.bytes, usize::MAX);
    assert_eq!(length, Ok(builder.bytes.len()));
    assert_eq!(builder.split_batch().unwrap().records[0].0, TABLE.get_page_id(4));
}

#[test]
fn first_record_after_a_segment_switch_can_be_abandoned() {
    let mut builder = build_messages([100]);
    builder.push_record(0, 0x40, &[]);
    builder.bytes.resize(1 << 20, 0);
    let last_record_start = builder.last_record_start;
    builder.push_main_data(LOGICAL_MESSAGE, 0, &[1; 30_000]);
    builder.bytes.truncate((1 << 20) + 2 * 8192);
    builder.last_record_start = last_record_start;
    builder.push_page_header(8, 0);
    builder.push_main_data(LOGICAL_MESSAGE, 0, b"after a crash");
    builder.split_batch().unwrap();
    let (first_segment, second_segment) = builder.bytes.split_at(1 << 20);
    let tail = append_batch(LogTail::Empty, START, first_segment).unwrap();
    append_batch(tail, START + (1 << 20), second_segment).unwrap();
}

#[test]
fn refuses_every_changed_record_byte_and_partial_record() {
    let wal = build_messages([99]).bytes;
    for index in 40..wal.len() {
        let mut builder = WalBuilder { bytes: wal.clone(), last_record_start: 0 };
        builder.bytes[index] ^= 0x10;
        assert!(builder.split_batch().is_err(), "byte {index}");
        builder.bytes.truncate(index);
        assert!(builder.get_refusal().contains("ends inside a record"));
    }
}

#[test]
fn refuses_another_system_timeline_or_version() {
    let mut builder = build_messages([10]);
    let get_error = |identity| {
        WalCutter::new(identity, START).cut_batch(&builder.bytes, 0).unwrap_err().to_string()
    };
    let error = get_error(WalIdentity { system_id: 78, ..IDENTITY });
    assert!(error.contains("has system id 77, but this log has system id 78"), "{error}");
    assert!(get_error(WalIdentity { timeline: 4, ..IDENTITY }).contains("has timeline 3"));
    builder.bytes[0] = 0x16;
    assert!(builder.get_refusal().contains("PostgreSQL 17"));
}

#[test]
fn names_operations_that_cannot_be_replayed() {
    let mut builder = WalBuilder::new();
    builder.push_main_data(0, 0x60, &[0; 28]);
    assert!(builder.get_refusal().contains("wal_level = minimal"), "{}", builder.get_refusal());
    let mut builder = WalBuilder::new();
    builder.push_page_record(140, 0, 4, &[0]);
    let error = PageSet::default().apply_batch(START, &builder.bytes).unwrap_err().to_string();
    assert!(error.starts_with("redo of custom/0x00"), "{error}");
    let mut builder = WalBuilder::new();
    builder.push_page_record(11, 0xf0, 1, &[0]);
    assert!(builder.get_refusal().contains("Btree/0xf0"));
}

#[test]
fn failed_redo_names_the_record_and_page() {
    let mut builder = WalBuilder::new();
    builder.push_page_record(HEAP, 0x50, 4, &[1, 0]);
    let error = PageSet::default().apply_batch(START, &builder.bytes).unwrap_err().to_string();
    let expected =
        "redo of Heap/HEAP_CONFIRM at 0/100058 failed on block 4 of relation 1663/5/16384";
    assert!(error.starts_with(expected), "{error}");
}

#[test]
fn clears_visibility_bits_without_a_block_reference() {
    // Before 18.6, a delete had only a flag for this.
    let mut builder = WalBuilder::new();
    builder.push_page_record(HEAP, 0x10, 5, &[9, 0, 0, 0, 1, 0, 0, 1]);
    let (page_id, position, payload) = builder.split_batch().unwrap().records.remove(1);
    assert_eq!(page_id, TABLE.with_fork(Fork::VisibilityMap).get_page_id(0));
    let mut page = [0xff; PAGE_SIZE];
    PostgresFormat.apply_record(page_id, position, &payload, &mut page).unwrap();
    let mut expected = [0xff; PAGE_SIZE];
    expected[25] = 0b1111_0011;
    assert_eq!(page, expected);
}

#[test]
fn import_records_keep_pages_unchanged() {
    let mut incompressible_page = [0; PAGE_SIZE];
    fastrand::Rng::with_seed(1).fill(&mut incompressible_page);
    let pages = [incompressible_page, [7; PAGE_SIZE]];
    let mut batch = Vec::new();
    for (block, page) in (0..).zip(&pages) {
        encode_import_record(&mut batch, TABLE.get_page_id(block), page);
    }
    let mut database = PageSet::default();
    database.apply_batch(START, &batch).unwrap();
    assert!(database.pages.values().map(|page| **page).eq(pages));
}

#[test]
fn large_commit_drops_relations_with_its_last_part_and_parts_decode_to_the_wal() {
    const TRANSACTION: u8 = 1;
    const DROP_COUNT: u32 = 30_000;
    for data_bytes in [MAX_PART_BYTES - 61_500, MAX_PART_BYTES, 2 * MAX_PART_BYTES + 1] {
        let mut main_data = encode_words(&[0, 0, 4, DROP_COUNT]);
        for relation in (TABLE.relation..TABLE.relation + DROP_COUNT).rev() {
            main_data.extend(encode_words(&[TABLE.tablespace, TABLE.database, relation]));
        }
        main_data.resize(data_bytes, 0xab);
        let mut builder = WalBuilder::new();
        builder.push_main_data(TRANSACTION, 0x80, &main_data);
        let (mut batch, mut wal, mut pages) = (builder.bytes.clone(), vec![], PageSet::default());
        pages.pages.insert(TABLE.get_page_id(0), Box::new([0; PAGE_SIZE]));
        let lengths = encode_parts(START, &mut batch, 0).unwrap();
        assert!(lengths.len() > 1 && lengths.iter().all(|&length| length <= MAX_PART_BYTES));
        for (index, length) in lengths.iter().enumerate() {
            let (start, part) = (START + wal.len() as u64, &batch[wal.len()..][..*length]);
            let remaining_lengths = encode_parts(START, &mut builder.bytes.clone(), wal.len());
            assert_eq!(remaining_lengths.unwrap(), lengths[index..]);
            let is_last = index == lengths.len() - 1;
            pages.apply_batch(start, part).unwrap();
            assert_eq!(pages.pages.is_empty(), is_last);
            assert_eq!(find_incomplete_record(start, part), (!is_last).then_some(START));
            let raw_part = decode_part(start, part).unwrap_or_else(|| part.to_vec());
            assert_eq!(pages.apply_batch(start, &raw_part).is_ok(), index == 0);
            wal.extend(raw_part);
        }
        assert!(wal == builder.bytes);
    }
    let mut other_wal = build_messages([100, 20_000]).bytes;
    assert!(encode_parts(START, &mut other_wal, 8192).is_err());
}
