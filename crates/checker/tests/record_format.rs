//! The checker's replay, the servers' redo and `docs/record-format.md` agree.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use surgepage_checker::generator::{BatchSeed, Generator, GeneratorConfig};
use surgepage_checker::replay::{apply_operation, parse_batch};
use surgepage_checker::{PAGE_SIZE, compute_digest};
use surgepage_format::native::{NativeFormat, RECORD_HEADER_BYTES, slotted};
use surgepage_format::{Page, PageId, Position, RecordFormat};

const TRUNCATE: u8 = 6;

/// Applies `record` with both implementations, which must agree. Returns whether it is valid.
fn apply_with_both(page: &mut Page, record: &[u8]) -> bool {
    let mut server_page = *page;
    let server_result = NativeFormat { allows_compute: true }.apply_record(
        PageId::default(),
        Position(0),
        &record[RECORD_HEADER_BYTES..],
        &mut server_page,
    );
    let result = parse_batch(record)
        .map(|records| apply_operation(page, records[0].opcode, records[0].operands));
    assert_eq!(result.is_ok(), server_result.is_ok());
    assert!(*page == server_page, "the pages differ");
    result.is_ok()
}

#[test]
fn documented_vectors_hold() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/record-format.md");
    let document = std::fs::read_to_string(path).unwrap();
    let rows = document.split("## Test vectors").nth(1).unwrap().lines();
    let mut page = [0; PAGE_SIZE];
    let mut row_count = 0;
    for row in rows.filter(|row| row.ends_with("` |")) {
        let cells: Vec<&str> = row.split('`').collect();
        let expand_token = |token: &str| {
            let (digits, count) = token.split_once('*').unwrap_or((token, "1"));
            hex::decode(digits).unwrap().repeat(count.parse().unwrap())
        };
        let record: Vec<u8> = cells[1].split(' ').flat_map(expand_token).collect();
        assert!(apply_with_both(&mut page, &record), "{row}");
        let parsed = parse_batch(&record).unwrap()[0];
        assert_eq!((parsed.file, parsed.block), (1, 2));
        let result = match parsed.opcode {
            TRUNCATE => "absent".to_owned(),
            _ => format!("{:#010x}", compute_digest(&page)),
        };
        assert_eq!(result, cells[3], "{row}");
        row_count += 1;
    }
    assert_eq!(row_count, 14);
}

#[test]
fn preloaded_pages_are_valid_slotted_pages() {
    let config =
        GeneratorConfig { seed: 1, file: 1, page_count: 50, writer_count: 1, phases: Vec::new() };
    let mut batch = Vec::new();
    let seed = BatchSeed::Preload { first_block: 0, record_count: 50 };
    Generator::new(config).unwrap().encode_batch(seed, &mut batch);
    for record in parse_batch(&batch).unwrap() {
        let entries = slotted::list_entries(record.operands.try_into().unwrap());
        let keys: Vec<u64> = entries.map(|(key, _)| key).collect();
        assert!(keys.len() >= 36 && keys.is_sorted());
    }
}

/// Opcodes and operands that collide on keys, fill pages, damage slots, or are invalid.
fn generate_payload() -> impl Strategy<Value = Vec<u8>> {
    let value_length = prop_oneof![8 => 0..400usize, 1 => 0..8200usize, 1 => 8165..8172usize];
    let insert =
        (3..=4u8, 0..30u64, any::<u8>(), value_length).prop_map(|(opcode, key, byte, length)| {
            [&[opcode], &key.to_le_bytes()[..], &vec![byte; length]].concat()
        });
    let delete = (0..30u64).prop_map(|key| [&[5], &key.to_le_bytes()[..]].concat());
    let write = (prop_oneof![0..200u16, 8180..8200u16], vec(0..40u8, 0..6))
        .prop_map(|(offset, data)| [&[2], &offset.to_le_bytes()[..], &data].concat());
    let arbitrary = (0..9u8, vec(0..2u8, 0..12))
        .prop_map(|(opcode, operands)| [&[opcode], &operands[..]].concat());
    prop_oneof![10 => insert, 3 => delete, 3 => write, 1 => arbitrary]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn implementations_agree(payloads in vec(generate_payload(), 1..200)) {
        let mut page = [0; PAGE_SIZE];
        for payload in payloads {
            let length = (RECORD_HEADER_BYTES + payload.len()) as u16;
            apply_with_both(&mut page, &[&length.to_le_bytes()[..], &[0; 20], &payload].concat());
        }
    }
}
