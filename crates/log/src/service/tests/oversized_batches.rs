//! Batches with more pages than a worker could index if they were new.

use surgepage_format::{Page, RecordError, RecordSink, RecordTraits, RedoError};
use surgepage_protocol::control::log::OpenWriter;
use surgepage_protocol::control::progress::MemoryHeadroom;

use super::*;
use crate::service::oversized_batches::INDEX_SHORTAGE_TIMEOUT;

const RESEND_INTERVAL: Duration = Duration::from_millis(500);

/// Reports a worker with room for about 2,600 new files in its index.
fn report_memory(replica: &mut Replica, free_bytes: u64) {
    let headroom = MemoryHeadroom { free_bytes, index_bytes: 1 << 20, reserve_bytes: 1 << 30 };
    let report = ReportProgress {
        is_serving: true,
        received: replica.get_status().saved,
        memory_headroom: Some(headroom.into()),
        ..ReportProgress::default()
    };
    replica.handle_request(RequestToken(1), Request::ReportProgress(report));
}

fn encode_files(files: Range<u128>) -> Bytes {
    let (mut batch, operation) = (Vec::new(), Operation::Write { offset: 0, data: &[1] });
    files.for_each(|file| encode_record(&mut batch, PageId::new(file, 0), operation).unwrap());
    batch.into()
}

fn find_reply(replica: &mut Replica) -> Option<Reply> {
    run_until_idle(replica).into_iter().find(|(token, _)| *token == TOKEN).map(|(_, reply)| reply)
}

/// Sends `append` until it gets a reply other than pushback, or for twice the timeout. The workers
/// measure it as `index_bytes`. Returns that reply with its time.
fn resend_append(
    replica: &mut Replica,
    append: &Append,
    index_bytes: Option<u64>,
) -> Option<(Duration, Reply)> {
    let mut elapsed = Duration::ZERO;
    while elapsed < 2 * INDEX_SHORTAGE_TIMEOUT {
        report_memory(replica, 1 << 30);
        replica.handle_request(TOKEN, Request::Append(append.clone()));
        if let Some(reply) = find_reply(replica) {
            return Some((elapsed, reply));
        }
        let [batch] = &replica.list_oversized_batches()[..] else { panic!("no batch waits") };
        replica.set_batch_index_bytes(batch, index_bytes);
        elapsed += RESEND_INTERVAL;
        replica.advance_time(START_TIME + elapsed);
        replica.handle_tick();
        assert!(matches!(find_reply(replica), Some(Err(ServiceError::Pushback { .. }))));
    }
    None
}

#[test]
fn batch_that_does_not_fit_ends_its_session_after_the_timeout() {
    let (mut replica, append) = start_leader();
    let append = Append { batch: encode_files(0..3000), ..append };
    let (elapsed, reply) = resend_append(&mut replica, &append, Some(1_200_000)).unwrap();
    assert!(elapsed >= INDEX_SHORTAGE_TIMEOUT);
    assert!(
        matches!(&reply, Err(ServiceError::Fenced { reason }) if reason.contains("memory_limit")),
        "{reply:?}"
    );
    let delayed_copy = send_request(&mut replica, Request::Append(append));
    assert!(matches!(delayed_copy, Err(ServiceError::Fenced { .. })), "{delayed_copy:?}");
}

#[test]
fn session_stays_open_if_it_is_persistent_or_no_worker_answers() {
    for (is_exclusive, index_bytes) in [(true, Some(1_200_000)), (false, None)] {
        let (mut replica, _) = start_leader();
        let request =
            WithHolder { request: OpenWriter { is_exclusive }, holder: Holder::default() };
        let append = create_append(send_request(&mut replica, Request::OpenWriter(request)));
        let append = Append { batch: encode_files(0..3000), ..append };
        assert_eq!(resend_append(&mut replica, &append, index_bytes), None);
    }
}

#[test]
fn queued_batch_is_measured_again_after_a_truncation() {
    let (mut replica, truncation) = start_leader();
    let append = create_append(send_request(&mut replica, Request::OpenWriter(Default::default())));
    let append = Append { batch: encode_files(0..3000), ..append };
    send_request(&mut replica, Request::Append(append.clone())).unwrap();
    report_memory(&mut replica, 0);
    replica.handle_request(TOKEN, Request::Append(Append { sequence: 2, ..append }));
    assert_eq!(find_reply(&mut replica), None);
    replica.advance_time(START_TIME + TICK_INTERVAL);
    replica.handle_tick();
    send_request(&mut replica, Request::Append(truncation)).unwrap();
    report_memory(&mut replica, 1 << 30);
    let reply = find_reply(&mut replica);
    assert!(matches!(reply, Some(Err(ServiceError::Pushback { .. }))), "{reply:?}");
}

/// Each byte changes 2 to the power of its value pages of a file of its own, for 1 ms of redo each.
/// The value 255 instead changes page 0 of file 0.
struct CompactFormat;

impl RecordFormat for CompactFormat {
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        for (offset, &value) in (1u64..).zip(batch) {
            let (file, exponent) = if value == u8::MAX { (0, 0) } else { (offset, value) };
            for block in 0..1 << exponent {
                assert!(
                    block <= 1 << 22,
                    "the leader splits a record of {} pages",
                    1u32 << exponent
                );
                if sink.is_closed() {
                    return Ok(());
                }
                sink.push_record(PageId::new(file.into(), block), start + offset, &[&[1]]);
            }
        }
        Ok(())
    }

    fn describe_record(&self, _payload: &[u8]) -> RecordTraits {
        RecordTraits { initializes_page: false, cost_nanos: 1_000_000 }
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

#[test]
fn short_batch_of_a_compact_format_is_saved_only_if_it_fits() {
    for (page_count, is_saved) in [(2000, true), (3000, false)] {
        let replica = recover_replica_with_format(0, 1, Arc::new(CompactFormat), |_| {});
        let (mut replica, append) = elect_leader(replica);
        let append = Append { batch: vec![0; page_count].into(), ..append };
        let (_, reply) = resend_append(&mut replica, &append, Some(1_200_000)).unwrap();
        assert_eq!(reply.is_ok(), is_saved, "{page_count} pages: {reply:?}");
    }
}

#[test]
fn leader_stops_splitting_a_record_of_billions_of_pages() {
    let replica = recover_replica_with_format(0, 1, Arc::new(CompactFormat), |_| {});
    let (mut replica, append) = elect_leader(replica);
    let append = Append { batch: vec![31].into(), ..append };
    let (_, reply) = resend_append(&mut replica, &append, None).unwrap();
    assert!(
        matches!(&reply, Err(ServiceError::Invalid { reason }) if reason.contains("2097152")),
        "{reply:?}"
    );
}

#[test]
fn one_page_gets_at_most_half_a_second_of_redo_at_once() {
    let replica = recover_replica_with_format(0, 1, Arc::new(CompactFormat), |_| {});
    let (mut replica, append) = elect_leader(replica);
    let mut send_batch = |millis, sequence, batch: Vec<u8>| {
        replica.advance_time(START_TIME + Duration::from_millis(millis));
        let append = Append { sequence, batch: batch.into(), ..append.clone() };
        send_request(&mut replica, Request::Append(append))
    };
    let reply = send_batch(0, 1, vec![u8::MAX; 501]);
    assert!(matches!(reply, Err(ServiceError::Invalid { .. })), "{reply:?}");
    send_batch(0, 1, vec![u8::MAX; 500]).unwrap();
    let reply = send_batch(50, 2, vec![u8::MAX; 200]);
    assert!(matches!(reply, Err(ServiceError::Pushback { .. })), "{reply:?}");
    // Other pages are not delayed, whatever their total.
    send_batch(50, 2, vec![0; 1000]).unwrap();
    send_batch(100, 3, vec![u8::MAX; 200]).unwrap();
}
