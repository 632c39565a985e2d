//! Decoders return what was encoded, and errors instead of panics for anything else.

use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use surgepage_format::{FileId, PageId, Position, Truncation};
use surgepage_protocol::WriterId;
use surgepage_protocol::frame::{Frame, MAX_BODY_BYTES, encode_frame};
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::message::{Append, Appended, GetPages};
use surgepage_protocol::records::{
    Change, RecordsFrame, decode_entry, encode_record_entry, encode_truncation_entry,
};
use surgepage_protocol::shard::{ShardId, hash_stripe};

fn generate_page_id() -> impl Strategy<Value = PageId> {
    any::<(u128, u32)>().prop_map(|(file, block)| PageId::new(file, block))
}

fn generate_frame() -> impl Strategy<Value = Frame> {
    (1..=9_u16, any::<u64>(), any::<u16>(), any::<Vec<u8>>()).prop_map(
        |(code, request_id, item_index, body)| Frame {
            kind: code.try_into().unwrap(),
            request_id,
            item_index,
            body: body.into(),
        },
    )
}

fn encode_frames(frames: &[Frame]) -> BytesMut {
    let mut output = BytesMut::new();
    for frame in frames {
        encode_frame(&mut output, frame.kind, frame.request_id, frame.item_index, |body| {
            body.put_slice(&frame.body)
        });
    }
    output
}

fn extract_body(encode: impl FnOnce(&mut BytesMut)) -> Bytes {
    let mut buffer = BytesMut::new();
    encode(&mut buffer);
    Frame::decode(&mut buffer, MAX_BODY_BYTES).unwrap().unwrap().body
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::with_cases(1000)
    })]

    #[test]
    fn frames_survive_any_segmentation(frames in vec(generate_frame(), 0..8), size in 1..200_usize) {
        let (mut input, mut decoded) = (BytesMut::new(), Vec::new());
        for segment in encode_frames(&frames).chunks(size) {
            input.put_slice(segment);
            while let Some(frame) = Frame::decode(&mut input, MAX_BODY_BYTES)? {
                decoded.push(frame);
            }
        }
        prop_assert_eq!(decoded, frames);
    }

    #[test]
    fn flipped_bit_never_yields_a_frame(frame in generate_frame(), bit: Index) {
        let mut input = encode_frames(&[frame]);
        let bit = bit.index(8 * input.len());
        input[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(!matches!(Frame::decode(&mut input, MAX_BODY_BYTES), Ok(Some(_))));
    }

    #[test]
    fn append_round_trips(
        ids: (u64, u64),
        expected_start in proptest::option::of((0..u64::MAX).prop_map(Position)),
        batch in vec(any::<u8>(), 1..100).prop_map(Bytes::from),
    ) {
        let append = Append { writer: WriterId(ids.0), sequence: ids.1, expected_start, condition: None, batch };
        prop_assert_eq!(&Append::decode(extract_body(|output| append.encode(output, 1)))?, &append);
        let reply = Appended { start: Position(ids.0), end: Position(ids.1) };
        prop_assert_eq!(Appended::decode(&extract_body(|output| reply.encode(output, 1)))?, reply);
    }

    #[test]
    fn get_pages_round_trips(position: u64, micros: u32, pages in vec(generate_page_id(), 1..=256)) {
        let request = GetPages {
            position: Position(position),
            epoch: ANY_EPOCH, wait_timeout: Duration::from_micros(micros.into()),
            page_ids: &pages.into_iter().map(PageId::to_bytes).collect::<Vec<_>>(),
        };
        let body = extract_body(|output| request.encode(output, 1));
        prop_assert_eq!(GetPages::decode(&body)?, request);
    }

    #[test]
    fn entries_round_trip_unless_cut(page_id in generate_page_id(), payload: Vec<u8>, cut: Index) {
        let truncation =
            Truncation { first_file: page_id.file, last_file: FileId(7), block_count: 3 };
        let mut entries = Vec::new();
        encode_record_entry(&mut entries, page_id, Position(1), &[&payload]);
        prop_assert!(decode_entry(&mut &entries[..cut.index(entries.len())]).is_err());
        encode_truncation_entry(&mut entries, Position(2), truncation);
        let input = &mut &entries[..];
        prop_assert_eq!(decode_entry(input)?, (Position(1), Change::Record(page_id, &payload)));
        prop_assert_eq!(decode_entry(input)?, (Position(2), Change::Truncation(truncation)));
        prop_assert!(input.is_empty());
    }

    #[test]
    fn arbitrary_body_is_decoded_only_if_its_length_fits(body: Vec<u8>) {
        let length = body.len();
        prop_assert_eq!(Append::decode(body.clone().into()).is_ok(), length > 24);
        prop_assert_eq!(Appended::decode(&body).is_ok(), length >= 16);
        prop_assert_eq!(GetPages::decode(&body).is_ok(), length > 20 && length % 20 == 0);
        prop_assert_eq!(RecordsFrame::decode(&body).is_ok(), length >= 48);
    }
}

/// The examples of docs/protocol.md, which were computed from that text without this crate.
#[test]
fn documented_examples_hold() {
    for (page_id, hash, shard) in [
        (PageId::new(1, 31), 0x7ab40e090f363a7d, 1963),
        (PageId::new(1, 32), 0xd9bf17d113f38956, 3483),
        (PageId::new(18446744073709551621, 1000), 0xa8aada4748dc27fb, 2698),
    ] {
        assert_eq!(
            (hash_stripe(page_id), ShardId::for_page(page_id, 4096)),
            (hash, ShardId(shard))
        );
    }
    let page_ids = &[PageId::new(1, 2).to_bytes()];
    let mut frame = BytesMut::new();
    GetPages {
        position: Position(30),
        epoch: ANY_EPOCH,
        wait_timeout: Duration::from_secs(1),
        page_ids,
    }
    .encode(&mut frame, 7);
    assert_eq!(hex::encode(&frame[..20]), "fdae3d832800000007000000000000000600ffff");
    assert_eq!(
        hex::encode(&frame[20..]),
        "1e00000000000000000000000000000040420f000100000000000000000000000000000002000000"
    );
}
