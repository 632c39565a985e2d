//! Pushback and lost replies.

use surgepage_client::{Appended, ClientError, Position, ServiceError};
use surgepage_protocol::frame::WHOLE_REQUEST;
use surgepage_protocol::message::Append;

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

#[tokio::test]
async fn close_reports_only_a_refusal_that_the_caller_has_not_received() {
    let mut cluster = MockCluster::start().await;
    let cause = ServiceError::invalid("the batch is malformed");
    for (awaits_later_batch, expected) in [(false, Err(cause.clone().into())), (true, Ok(()))] {
        let writer = cluster.client.open_writer().await.unwrap();
        let scenario = async {
            drop(writer.submit(vec![1], None).await.unwrap());
            if awaits_later_batch {
                let aborted = ClientError::Aborted { cause: cause.clone() };
                assert_eq!(writer.append(vec![2]).await, Err(aborted));
            }
            writer.close().await
        };
        let refuse_request = |request: Request| request.send_error(WHOLE_REQUEST, cause.clone());
        assert_eq!(cluster.run_with(scenario, refuse_request).await, expected);
    }
}
