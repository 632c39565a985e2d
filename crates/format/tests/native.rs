//! Properties of the native record format.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use surgepage_format::native::{NativeFormat, Operation, encode_record, slotted};
use surgepage_format::{
    PAGE_SIZE, Page, PageId, Position, RecordError, RecordFormat, RecordSink, Truncation,
};

/// Applies every record to one page.
struct PageSink(Page);

impl RecordSink for PageSink {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        NativeFormat::default()
            .apply_record(page_id, position, &payload_parts.concat(), &mut self.0)
            .unwrap();
    }

    fn push_truncation(&mut self, _position: Position, _truncation: Truncation) {}
}

impl PageSink {
    fn apply_operation(&mut self, operation: Operation<'_>) -> Result<(), RecordError> {
        let mut batch = Vec::new();
        encode_record(&mut batch, PageId::new(1, 2), operation)?;
        NativeFormat::default().split_new_batch(Position(0), &batch, self)
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_slotted_page_is_a_sorted_list(changes in vec((0..40u64, proptest::option::of(vec(any::<u8>(), 0..900))), 0..200)) {
        let mut sink = PageSink([0; PAGE_SIZE]);
        let mut expected: Vec<(u64, &[u8])> = Vec::new();
        for &(key, ref value) in &changes {
            if let Some(value) = value {
                sink.apply_operation(Operation::Insert { key, value }).unwrap();
                let used_bytes: usize = expected.iter().map(|entry| 12 + entry.1.len()).sum();
                if used_bytes + value.len() <= slotted::MAX_VALUE_BYTES {
                    expected.insert(expected.partition_point(|entry| entry.0 <= key), (key, value));
                }
            } else {
                sink.apply_operation(Operation::Delete { key }).unwrap();
                if let Some(index) = expected.iter().position(|entry| entry.0 == key) {
                    expected.remove(index);
                }
            }
        }
        prop_assert_eq!(slotted::list_entries(&sink.0).collect::<Vec<_>>(), expected);
    }

    #[test]
    fn insert_or_split_succeeds_on_any_page(bytes in vec(0..40u8, PAGE_SIZE), slot_count in 0..700u16, value_length in 0..=slotted::MAX_VALUE_BYTES) {
        let mut sink = PageSink(bytes.try_into().unwrap());
        sink.0[8..10].copy_from_slice(&slot_count.to_le_bytes());
        let value = vec![0xff; value_length];
        sink.apply_operation(Operation::InsertOrSplit { key: 5, value: &value }).unwrap();
        prop_assert!(slotted::list_entries(&sink.0).any(|entry| entry == (5, &value)));
    }

    #[test]
    fn a_cut_batch_is_refused(kept_bytes in 1..41usize) {
        let mut batch = Vec::new();
        encode_record(&mut batch, PageId::new(1, 2), Operation::Insert { key: 1, value: &[7; 10] }).unwrap();
        let result = NativeFormat::default().split_batch(Position(0), &batch[..kept_bytes], &mut PageSink([0; PAGE_SIZE]));
        prop_assert_eq!(result.unwrap_err().offset, 0);
    }
}

#[test]
fn errors_name_the_broken_rule() {
    let get_reason =
        |operation| PageSink([0; PAGE_SIZE]).apply_operation(operation).unwrap_err().reason;
    assert_eq!(
        get_reason(Operation::Write { offset: 8190, data: &[1, 2, 3] }),
        "the write's end offset is 8193, above the limit of 8192"
    );
    assert_eq!(
        get_reason(Operation::Compute { round_count: 1, data: &[] }),
        "the compute operation needs enable_test_features = true"
    );
}
