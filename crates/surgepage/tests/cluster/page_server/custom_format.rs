//! A record format whose `split_batch` breaks the rules of `RecordSink`.

use std::sync::Arc;

use surgepage_format::{
    FileId, MAX_PAGE_RECORD_BYTES, Page, PageId, Position, RecordError, RecordFormat, RecordSink,
    RecordTraits, RedoError, Truncation,
};
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::ReplicaId;

use crate::harness::TestCluster;

const RECORD: u8 = 0;
const OVERSIZED_RECORD: u8 = 1;
const TRUNCATION: u8 = 2;
const REVERSED_TRUNCATION: u8 = 3;

/// Each change is three bytes: its kind, its position's offset in the batch, and a block number.
struct ScriptedFormat;

impl RecordFormat for ScriptedFormat {
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        for &[kind, offset, block] in batch.as_chunks().0 {
            let (page_id, position) = (PageId::new(1, block.into()), start + u64::from(offset));
            let last_file = FileId((kind == TRUNCATION).into());
            let truncation =
                Truncation { first_file: FileId(1), last_file, block_count: block.into() };
            match kind {
                RECORD => sink.push_record(page_id, position, &[&[1]]),
                OVERSIZED_RECORD => {
                    sink.push_record(page_id, position, &[&[1; MAX_PAGE_RECORD_BYTES], &[1]])
                }
                _ => sink.push_truncation(position, truncation),
            }
        }
        Ok(())
    }

    fn describe_record(&self, _payload: &[u8]) -> RecordTraits {
        RecordTraits { initializes_page: false, cost_nanos: 1 }
    }

    fn apply_record(
        &self,
        _: PageId,
        _: Position,
        _: &[u8],
        _: &mut Page,
    ) -> Result<(), RedoError> {
        Ok(())
    }
}

#[tokio::test]
async fn batch_that_page_servers_cannot_apply_in_full_is_refused_before_it_is_saved() {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::create(layout, |config| {
        config.record_format = "scripted".to_owned();
        config.no_archive = true;
    });
    let config = cluster.get_config().clone();
    std::thread::spawn(|| {
        surgepage_log_server::run(config, ReplicaId(0), Arc::new(ScriptedFormat))
    });
    let client = cluster.connect();
    for (batch, expected_text) in [
        (vec![RECORD, 6, 7, RECORD, 6, 7], "twice at position 6"),
        (vec![RECORD, 6, 7, RECORD, 6, 8, RECORD, 6, 7, RECORD, 9, 7], "twice at position 6"),
        (vec![TRUNCATION, 6, 7, RECORD, 6, 7], "twice at position 6"),
        (vec![RECORD, 6, 7, RECORD, 5, 8], "position 5, outside 6..=6"),
        (vec![RECORD, 0, 7], "position 0, outside 1..=3"),
        (vec![RECORD, 4, 7], "position 4, outside 1..=3"),
        (vec![OVERSIZED_RECORD, 3, 7], "the limit is 98304"),
        (vec![REVERSED_TRUNCATION, 3, 0], "above its last_file"),
    ] {
        let error = client.open_writer().await.unwrap().append(batch).await.unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    }
    let valid_batch = vec![RECORD, 6, 6, TRUNCATION, 6, 7, RECORD, 6, 5, RECORD, 12, 6];
    let appended = client.open_writer().await.unwrap().append(valid_batch).await.unwrap();
    assert_eq!((appended.start, appended.end), (Position(0), Position(12)));
}
