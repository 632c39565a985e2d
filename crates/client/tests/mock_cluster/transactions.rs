//! The sessions and snapshots of transactions.

use surgepage_client::blocking::BlockingClient;
use surgepage_client::native::Operation;
use surgepage_client::{
    Appended, Client, ClientError, PageId, Position, ServiceError, Transaction, TransactionRun,
};
use surgepage_protocol::Epoch;
use surgepage_protocol::frame::WHOLE_REQUEST;
use tokio::task::spawn_blocking;

use crate::{MockCluster, Request, TIMEOUT};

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

#[tokio::test]
async fn transaction_session_of_a_blocking_client_confirms_its_commit_between_calls() {
    let mut cluster = MockCluster::start().await;
    let config = cluster.client.get_config().clone();
    let commit = spawn_blocking(move || {
        let clients = BlockingClient::new(&config, TIMEOUT, 0).unwrap();
        let function = async |transaction: Transaction| transaction.add_records(&[1]);
        clients.inline.runtime.block_on(clients.inline.client.run_transaction(function)).unwrap();
        clients
    });
    let clients = cluster.run_with(commit, Request::acknowledge_append).await.unwrap();
    for history_id in 1..3 {
        cluster.change_history_and_wait_for_confirmation(history_id).await;
    }
    spawn_blocking(|| drop(clients)).await.unwrap();
}

/// The mock's saved position, 100, stands for a later commit than the client's own.
#[tokio::test]
async fn position_that_a_function_can_see_is_never_older_than_its_transaction() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.client.clone();
    let scenario = async {
        for has_records in [false, true].repeat(20) {
            // A new sibling has not seen a function that asks for its position.
            let client = client.create_sibling();
            let commit = async |transaction: Transaction| transaction.add_records(&[1]);
            client.run_transaction(commit).await.unwrap();
            let function = |transaction: Transaction| async move {
                transaction.add_records(&[1][..usize::from(has_records)])?;
                Ok::<_, ClientError>(transaction.get_position())
            };
            assert_eq!(client.run_transaction(function).await.unwrap().value, Position(100));
        }
    };
    cluster.run_with(scenario, Request::acknowledge_append).await;
}

#[tokio::test]
async fn attempt_reads_no_page_of_a_later_epoch() {
    let mut cluster = MockCluster::start().await;
    let mut run = TransactionRun::new(&cluster.client);
    let (transaction, page_id) = (run.start_attempt().await.unwrap(), PageId::new(1, 0));
    cluster.shard_map.lock().unwrap().epoch = Epoch(2);
    cluster.client.accept_epoch().await.unwrap();
    let reads = async {
        [transaction.get_page(page_id).await.err(), transaction.get_pages(&[page_id]).await.err()]
    };
    let expected = ClientError::EpochEnded { pinned_epoch: Epoch(1), current_epoch: Epoch(2) };
    let errors = cluster.run_with(reads, |request| request.send_body(0, &[])).await;
    assert_eq!(errors, [Some(expected.clone()), Some(expected)]);
    assert_eq!(run.finish_attempt(false).await, Ok(None));
}

#[tokio::test]
async fn cluster_of_another_format_gets_no_native_record() {
    let cluster = MockCluster::start().await;
    let mut config = cluster.client.get_config().clone();
    config.record_format = "ledger".to_owned();
    let client = Client::new(&config).unwrap().with_timeout(TIMEOUT);
    let transaction = TransactionRun::new(&client).start_attempt().await.unwrap();
    let error = transaction.add_record(PageId::new(1, 0), Operation::Truncate).unwrap_err();
    assert!(error.to_string().contains("record_format is \"ledger\""), "{error}");
    transaction.add_records(&[1]).unwrap();
}
