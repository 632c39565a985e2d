//! The refusal of reads under overload, on a simulated clock.

#![allow(clippy::disallowed_methods, reason = "any start time will do")]

use bytes::BytesMut;
use surgepage_format::PageId;
use surgepage_format::native::NativeFormat;
use surgepage_protocol::lineage::ANY_EPOCH;

use super::*;
use crate::ReplySink;

const TICK: Duration = Duration::from_micros(1);

pub(super) struct UnusedSink;

impl ReplySink for UnusedSink {
    fn send_frames(&self, _: &[u8]) {}
    fn queue_frames(&self, _: &mut dyn FnMut(&mut BytesMut)) {}
    fn get_queued_bytes(&self) -> usize {
        0
    }
    fn request_drain_notification(&self) {}
}

/// A queue that nothing serves.
struct StalledQueue {
    queue: ReadQueue,
    start_time: Instant,
}

impl StalledQueue {
    fn create() -> (Self, [ClientId; 2]) {
        let mut queue = ReadQueue::new(Arc::new(NativeFormat::default()), 1 << 20, Instant::now());
        let clients = [(); 2].map(|()| queue.clients.add_client(Box::new(UnusedSink)));
        (Self { queue, start_time: Instant::now() }, clients)
    }

    /// Returns whether a request that arrives at `time` is accepted.
    fn push_request(
        &mut self,
        client: ClientId,
        kind: ReadKind,
        page_count: usize,
        time: Duration,
    ) -> bool {
        let message = GetPages {
            position: Position(0),
            epoch: ANY_EPOCH,
            wait_timeout: Duration::ZERO,
            page_ids: &vec![PageId::default().to_bytes(); page_count],
        };
        let request = Request::for_pages(0, &message, kind, self.start_time + time);
        let result = self.queue.push_ready_request(client, request);
        result.inspect_err(|error| assert!(error.is_retryable(), "{error}")).is_ok()
    }
}

#[test]
fn single_reads_are_refused_early_instead_of_blocking_the_socket() {
    let (mut stalled, [client, other_client]) = StalledQueue::create();
    assert!(stalled.push_request(client, ReadKind::Client, 1, Duration::ZERO));
    let time = MAX_FULL_QUEUE_DELAY + TICK;
    while stalled.push_request(client, ReadKind::Client, 1, time) {
        assert!(
            stalled.queue.clients.can_accept_request(client),
            "requests would age in the socket"
        );
    }
    assert!(stalled.push_request(other_client, ReadKind::Client, 1, time));
    // A shard copy is never refused, and takes the last free slot.
    assert!(stalled.push_request(client, ReadKind::Background, 1, time));
    assert!(!stalled.queue.clients.can_accept_request(client));
}

#[test]
fn batched_reads_are_refused_only_after_the_longer_delay() {
    let (mut stalled, [client, _]) = StalledQueue::create();
    assert!(stalled.push_request(client, ReadKind::Client, 64, Duration::ZERO));
    assert!(!stalled.push_request(client, ReadKind::Client, 64, MAX_QUEUE_DELAY + TICK));
    while stalled.queue.clients.can_accept_request(client) {
        assert!(stalled.push_request(client, ReadKind::Client, 64, MAX_QUEUE_DELAY));
    }
}
