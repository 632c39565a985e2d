//! Pushback and lost replies.

use std::time::Duration;

use futures_util::FutureExt;
use surgepage_client::{AppendCondition, Appended, ClientError, Position, ServiceError};
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::{CloseWriter, ConfirmAppend};
use surgepage_protocol::frame::WHOLE_REQUEST;
use surgepage_protocol::message::{Append, MAX_APPENDS_IN_FLIGHT};

use crate::{MockCluster, Request};

#[tokio::test]
async fn pushback_reorders_nothing_and_causes_few_resends() {
    let mut cluster = MockCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let scenario = async {
        let mut pending_appends = Vec::new();
        for index in 0..250 {
            pending_appends.push(writer.submit(vec![index], None).await.unwrap());
        }
        futures_util::future::try_join_all(pending_appends).await.unwrap();
    };
    let (mut log, mut request_count, mut admission_count) = (Vec::new(), 0, 0);
    let handle_request = |request: Request| {
        let Append { sequence, batch, .. } = Append::decode(request.frame.body.clone()).unwrap();
        let expected_sequence = log.len() as u64 + 1;
        request_count += 1;
        if sequence != expected_sequence {
            return request
                .send_error(WHOLE_REQUEST, ServiceError::OutOfSequence { expected_sequence });
        }
        admission_count += 1;
        if admission_count % 3 == 0 {
            return request.send_error(
                WHOLE_REQUEST,
                ServiceError::Pushback { retry_after_micros: 1, reason: String::new() },
            );
        }
        log.push(batch[0]);
        let appended = Appended { start: Position(sequence - 1), end: Position(sequence) };
        request.sender.send(|output| appended.encode(output, request.frame.request_id));
    };
    cluster.run_with(scenario, handle_request).await;
    assert_eq!(log, Vec::from_iter(0..250));
    assert_eq!(writer.get_pushback_count(), 124);
    assert!(request_count < 800, "{request_count}");
}

#[tokio::test]
async fn fencing_after_a_lost_reply_is_an_unknown_outcome() {
    let mut cluster = MockCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let cause = ServiceError::Fenced { reason: "replaced".to_owned() };
    let mut errors = [ServiceError::unavailable("deposed"), cause.clone()].into_iter();
    let handle_request =
        |request: Request| request.send_error(WHOLE_REQUEST, errors.next().unwrap());
    let outcome = cluster.run_with(writer.append(vec![1]), handle_request).await;
    assert_eq!(outcome, Err(ClientError::OutcomeUnknown { cause: cause.clone() }));
    assert_eq!(writer.append(vec![2]).await, Err(cause.into()));
}

/// A delayed copy may arrive after the cluster version has risen, or conflict before its validation.
#[tokio::test]
async fn invalid_conditional_append_after_a_lost_reply_is_an_unknown_outcome() {
    let mut cluster = MockCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let cause = ServiceError::invalid("version 3 is required");
    let scenario = async {
        let first = writer.submit_if(vec![1], None, Some(AppendCondition::default())).await;
        let second = writer.submit(vec![2], None).await;
        [first.unwrap().await, second.unwrap().await]
    };
    let mut request_count = 0;
    let handle_request = |request: Request| {
        request_count += 1;
        match request_count {
            1 => {}
            2 => request.send_error(WHOLE_REQUEST, ServiceError::unavailable("deposed")),
            _ => request.send_error(WHOLE_REQUEST, cause.clone()),
        }
    };
    let expected = Err(ClientError::OutcomeUnknown { cause: cause.clone() });
    assert_eq!(cluster.run_with(scenario, handle_request).await, [expected.clone(), expected]);
    let result = writer.append(vec![3]).await;
    assert!(matches!(result, Err(ClientError::Service(ServiceError::Fenced { .. }))), "{result:?}");
}

#[tokio::test]
async fn close_reports_every_error_that_its_own_batch_has_not_returned() {
    let mut cluster = MockCluster::start().await;
    let cause = ServiceError::invalid("the batch is malformed");
    let errors = [cause.clone().into(), ClientError::Aborted { cause: cause.clone() }];
    for is_awaited in [[false, false], [false, true], [true, false], [true, true]] {
        for is_dropped in [false, true] {
            let writer = cluster.client.open_writer().await.unwrap();
            let scenario = async {
                let mut pending_appends = vec![
                    writer.submit(vec![1], None).await.unwrap(),
                    writer.submit(vec![2], None).await.unwrap(),
                ];
                for index in (0..2).filter(|&index| is_awaited[index]) {
                    assert_eq!((&mut pending_appends[index]).await, Err(errors[index].clone()));
                }
                if is_dropped {
                    pending_appends.clear();
                }
                writer.close().await
            };
            let refuse_request =
                |request: Request| request.send_error(WHOLE_REQUEST, cause.clone());
            let expected = (0..2).find(|&index| !is_awaited[index]).map(|index| &errors[index]);
            assert_eq!(cluster.run_with(scenario, refuse_request).await.err().as_ref(), expected);
        }
    }
}

#[tokio::test]
async fn close_that_abandons_a_batch_is_an_unknown_outcome() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.client.with_timeout(Duration::from_millis(500));
    let writer = loop {
        match client.open_writer().await {
            Ok(writer) => break writer,
            Err(error) => assert!(error.is_retryable(), "{error}"),
        }
    };
    drop(writer.submit(vec![1], None).await.unwrap());
    let result = cluster.run_with(writer.close(), drop).await;
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
}

#[tokio::test]
async fn writer_stays_usable_after_a_leader_change_and_a_position_mismatch() {
    let mut cluster = MockCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let appended = Appended { start: Position(5), end: Position(6) };
    let cause =
        ServiceError::PositionMismatch { expected_start: Position(0), log_end: appended.start };
    let mut errors = [ServiceError::unavailable("deposed"), cause.clone()].into_iter();
    let handle_request = |request: Request| match errors.next() {
        Some(error) => request.send_error(WHOLE_REQUEST, error),
        None => request.sender.send(|output| appended.encode(output, request.frame.request_id)),
    };
    let scenario = async {
        let conditional_append = writer.submit(vec![1], Some(Position(0))).await.unwrap();
        assert_eq!(conditional_append.await, Err(cause.into()));
        assert_eq!(writer.append(vec![2]).await, Ok(appended));
    };
    cluster.run_with(scenario, handle_request).await;
}

#[tokio::test]
async fn submit_that_waits_for_the_window_does_not_overtake_a_refused_batch() {
    let mut cluster = MockCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let cause = ServiceError::invalid("the batch is malformed");
    let first_append = writer.submit(vec![0], None).await.unwrap();
    for _ in 1..MAX_APPENDS_IN_FLIGHT {
        drop(writer.submit(vec![1], None).await.unwrap());
    }
    let mut waiting_append = std::pin::pin!(writer.append(vec![2]));
    assert!((&mut waiting_append).now_or_never().is_none());
    let scenario = async {
        first_append.await.unwrap_err();
        waiting_append.await
    };
    let refuse_request = |request: Request| request.send_error(WHOLE_REQUEST, cause.clone());
    let outcome = cluster.run_with(scenario, refuse_request).await;
    assert_eq!(outcome, Err(ClientError::Aborted { cause }));
}

/// The leader could otherwise save a delayed copy after the caller has read the log.
#[tokio::test]
async fn leader_ends_the_session_before_an_unknown_outcome_is_reported() {
    let mut cluster = MockCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let cause =
        ServiceError::PositionMismatch { expected_start: Position(9), log_end: Position(5) };
    let mut errors = [ServiceError::unavailable("deposed"), cause.clone()].into_iter();
    let handle_request =
        |request: Request| request.send_error(WHOLE_REQUEST, errors.next().unwrap());
    let pending = writer.submit(vec![1], Some(Position(9))).await.unwrap();
    let outcome = cluster.run_with(pending, handle_request).await;
    assert_eq!(outcome, Err(ClientError::OutcomeUnknown { cause }));
    assert_eq!(cluster.count_calls(CloseWriter::METHOD), 1);
}

#[tokio::test]
async fn idle_writer_confirms_its_last_append_in_each_history_and_before_its_close() {
    let mut cluster = MockCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    cluster.run_with(writer.append(vec![1]), Request::acknowledge_append).await.unwrap();
    for history_id in 1..3 {
        cluster.change_history_and_wait_for_confirmation(history_id).await;
    }
    writer.close().await.unwrap();
    let confirmation_count = cluster.count_calls(ConfirmAppend::METHOD);
    assert!(confirmation_count >= 3, "{confirmation_count}");
}
