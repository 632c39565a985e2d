//! Replicas that are silent, slow, or refuse after a heartbeat.

use std::time::Duration;

use bytes::BytesMut;
use surgepage_client::{Position, ServiceError};
use surgepage_protocol::Term;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::WHOLE_REQUEST;
use surgepage_protocol::lineage::{Lineage, Origin};
use surgepage_protocol::page_changes::PAGE_IDS_DIGEST;
use surgepage_protocol::records::{RecordsFrame, RecordsHeader, encode_record_entry};
use tokio::time::{sleep, timeout};

use crate::{MockCluster, Request};

const SAVED: Position = Position(100);

/// Accepts a subscription from position 0, and returns a frame that ends at `end`.
fn accept_subscription(request: &Request, end: Position) -> BytesMut {
    let (request_id, mut frame) = (request.frame.request_id, BytesMut::new());
    request
        .sender
        .send(|output| Subscribe::encode_reply(output, request_id, &Ok(Default::default())));
    let header = RecordsHeader { end, saved: SAVED, ..Default::default() };
    RecordsFrame { header, entries: &[] }.encode(&mut frame, request_id);
    frame
}

#[tokio::test]
async fn cancelled_reads_leave_a_silent_connection() {
    let mut cluster = MockCluster::start().await;
    let mut subscription = cluster.client.subscribe(Position(0));
    let scenario = async {
        loop {
            if let Ok(result) = timeout(Duration::from_millis(500), subscription.read_range()).await
            {
                return result.unwrap().header.end;
            }
        }
    };
    let mut is_first_request = true;
    let handle_request = |request: Request| {
        let frame = accept_subscription(&request, SAVED);
        if !std::mem::take(&mut is_first_request) {
            request.sender.send(|output| output.extend_from_slice(&frame));
        }
    };
    assert_eq!(cluster.run_with(scenario, handle_request).await, SAVED);
}

#[tokio::test]
async fn frame_may_take_longer_than_the_silence_timeout() {
    let mut cluster = MockCluster::start().await;
    let mut subscription = cluster.client.subscribe(Position(0));
    let handle_request = |request: Request| {
        tokio::spawn(async move {
            for byte in accept_subscription(&request, SAVED) {
                sleep(Duration::from_millis(50)).await;
                request.sender.send(|output| output.extend_from_slice(&[byte]));
            }
        });
    };
    let range = cluster.run_with(subscription.read_range(), handle_request).await.unwrap();
    assert_eq!(range.header.end, SAVED);
}

#[tokio::test]
async fn opening_may_take_longer_than_the_silence_timeout() {
    let mut cluster = MockCluster::start().await;
    let mut subscription = cluster.client.subscribe(Position(0));
    let handle_request = |request: Request| {
        tokio::spawn(async move {
            sleep(Duration::from_secs(3)).await;
            let frame = accept_subscription(&request, SAVED);
            request.sender.send(|output| output.extend_from_slice(&frame));
        });
    };
    let range = cluster.run_with(subscription.read_range(), handle_request).await.unwrap();
    assert_eq!(range.header.end, SAVED);
}

#[tokio::test]
async fn refusals_after_heartbeats_end_the_read() {
    let mut cluster = MockCluster::start().await;
    let mut subscription =
        cluster.client.with_timeout(Duration::from_secs(1)).subscribe(Position(0));
    let error = ServiceError::unavailable("the archive is not open");
    let handle_request = |request: Request| {
        let heartbeat = accept_subscription(&request, Position(0));
        request.sender.send(|output| output.extend_from_slice(&heartbeat));
        request.send_error(WHOLE_REQUEST, error.clone());
    };
    let result = cluster.run_with(subscription.read_batch(), handle_request).await;
    assert!(result.unwrap_err().is_retryable());
}

#[tokio::test]
async fn range_continues_after_the_last_batch_that_was_read() {
    let mut cluster = MockCluster::start().await;
    let mut subscription = cluster.client.subscribe(Position(0));
    let entries = [Position(50), SAVED].map(|end| {
        let mut entry = Vec::new();
        encode_record_entry(&mut entry, Default::default(), end, &[&[1; 50]]);
        entry
    });
    let header = RecordsHeader { end: SAVED, saved: SAVED, ..Default::default() };
    let handle_request = |request: Request| {
        accept_subscription(&request, SAVED);
        let frame = RecordsFrame { header, entries: &entries.concat() };
        request.sender.send(|output| frame.encode(output, request.frame.request_id));
    };
    let scenario = async {
        assert_eq!(subscription.read_batch().await.unwrap().end, Position(50));
        subscription.read_range().await.unwrap()
    };
    let range = cluster.run_with(scenario, handle_request).await;
    assert_eq!(range.header, RecordsHeader { start: Position(50), ..header });
    assert_eq!(range.entries, entries[1]);
}

#[tokio::test]
async fn partial_frames_are_joined_once_across_a_lost_connection() {
    let mut cluster = MockCluster::start().await;
    let mut subscription = cluster.client.subscribe_to_shards(Position(0), Default::default());
    let mut is_first_request = true;
    let handle_request = |request: Request| {
        let call: ControlCall = request.frame.parse_json().unwrap();
        assert!(call.parse_params::<Subscribe>().unwrap().accepts_partial_frames);
        let send_frame = |end, entries: &[u8]| {
            let header = RecordsHeader { end, saved: SAVED, ..Default::default() };
            let frame = RecordsFrame { header, entries };
            request.sender.send(|output| frame.encode(output, request.frame.request_id));
        };
        accept_subscription(&request, SAVED);
        send_frame(Position(0), b"ab");
        if std::mem::take(&mut is_first_request) {
            return request.send_error(WHOLE_REQUEST, ServiceError::unavailable("it is stopping"));
        }
        send_frame(Position(0), b"");
        send_frame(Position(0), b"cd");
        send_frame(SAVED, b"ef");
    };
    let scenario = async {
        loop {
            let range = subscription.read_range().await.unwrap();
            if range.header.end == SAVED {
                return range.entries;
            }
            assert!(range.entries.is_empty());
        }
    };
    assert_eq!(cluster.run_with(scenario, handle_request).await, b"abcdef"[..]);
}

#[tokio::test]
async fn later_lineage_never_changes_the_origin_of_records_that_were_read() {
    let mut cluster = MockCluster::start().await;
    let mut subscription = cluster.client.subscribe(Position(0));
    let epoch = cluster.shard_map.lock().unwrap().epoch;
    let mut is_first_request = true;
    let handle_request = |request: Request| {
        let (request_id, mut lineage) = (request.frame.request_id, Lineage::default());
        if !std::mem::take(&mut is_first_request) {
            let error = Err(ServiceError::Fenced { reason: "another history".to_owned() });
            request.sender.send(|output| Subscribe::encode_reply(output, request_id, &error));
            return;
        }
        // The second term starts inside the first frame.
        for (term, term_start, start) in [(1, Position(0), Position(0)), (2, Position(50), SAVED)] {
            lineage.start_term(term_start, Origin { epoch, term: Term(term) });
            let end = start + SAVED.0;
            let header = RecordsHeader { start, end, saved: end, ..Default::default() };
            request.sender.send(|output| {
                Subscribe::encode_reply(output, request_id, &Ok(lineage.clone()));
                RecordsFrame { header, entries: &[] }.encode(output, request_id)
            });
        }
    };
    let scenario = async {
        assert_eq!(subscription.read_range().await.unwrap().header.end, SAVED);
        subscription.read_range().await
    };
    assert!(!cluster.run_with(scenario, handle_request).await.unwrap_err().is_retryable());
}

#[tokio::test]
async fn page_changes_never_continue_after_a_range_that_cannot_be_decoded() {
    let mut cluster = MockCluster::start().await;
    let mut subscription = cluster.client.subscribe_page_changes(Position(0));
    let handle_request = |request: Request| {
        let mut frames = accept_subscription(&request, SAVED);
        let (start, end, shard_set_digest) = (SAVED, SAVED + 1, PAGE_IDS_DIGEST);
        let header =
            RecordsHeader { start, end, saved: end, shard_set_digest, ..Default::default() };
        RecordsFrame { header, entries: &[] }.encode(&mut frames, request.frame.request_id);
        request.sender.send(|output| output.extend_from_slice(&frames));
    };
    let scenario = async { [subscription.read_changes().await, subscription.read_changes().await] };
    let [first, second] = cluster.run_with(scenario, handle_request).await;
    assert_eq!(second, Err(first.unwrap_err()));
}

#[tokio::test]
async fn time_between_reads_does_not_count_against_the_timeout() {
    let mut cluster = MockCluster::start().await;
    let mut subscription = cluster.client.subscribe(Position(0));
    let error = ServiceError::unavailable("it is starting");
    for _ in 0..2 {
        tokio::select! {
            result = subscription.read_range() => panic!("the read returns {result:?}"),
            request = cluster.requests.recv() => request.unwrap().send_error(WHOLE_REQUEST, error.clone()),
        }
    }
    tokio::time::pause();
    tokio::time::advance(2 * crate::TIMEOUT).await;
    tokio::time::resume();
    let handle_request = |request: Request| {
        let frame = accept_subscription(&request, SAVED);
        request.sender.send(|output| output.extend_from_slice(&frame));
    };
    let range = cluster.run_with(subscription.read_range(), handle_request).await.unwrap();
    assert_eq!(range.header.end, SAVED);
}
