//! Transactions whose sessions end.

use surgepage_client::{Appended, ClientError, Position, ServiceError, Transaction};
use surgepage_protocol::frame::WHOLE_REQUEST;

use crate::{MockCluster, Request};

/// A leader closes the session of each batch whose new pages do not fit in an index.
#[tokio::test]
async fn transaction_fails_only_if_its_new_sessions_are_fenced_too() {
    let mut cluster = MockCluster::start().await;
    let cause = ServiceError::Fenced { reason: "use smaller batches".to_owned() };
    for (mut fence_count, expected) in [(2, Ok(Position(101))), (100, Err(cause.clone().into()))] {
        let client = cluster.client.clone();
        let function = async |transaction: Transaction| transaction.add_records(&[1]);
        let handle_request = |request: Request| {
            if fence_count > 0 {
                fence_count -= 1;
                return request.send_error(WHOLE_REQUEST, cause.clone());
            }
            let appended = Appended { start: Position(100), end: Position(101) };
            request.sender.send(|output| appended.encode(output, request.frame.request_id));
        };
        let result: Result<_, ClientError> =
            cluster.run_with(client.run_transaction(function), handle_request).await;
        assert_eq!(result.map(|committed| committed.position), expected);
    }
}
