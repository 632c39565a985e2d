//! Calls that are polled, suspended and dropped in any order.

use std::sync::Mutex;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, join_all};
use surgepage_client::{
    AdmittedBy, Appended, Client, ClientError, FileId, PageId, Position, ServiceError, Transaction,
    TransactionRun,
};
use surgepage_protocol::condition::{Conflict, ConflictCause};
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::OpenWriter;
use surgepage_protocol::frame::WHOLE_REQUEST;
use surgepage_protocol::message::Append;
use tokio::task::yield_now;
use tokio::time::{Instant, advance, pause, resume};

use crate::{MockCluster, Request, wait_until};

const CALL_COUNT: u32 = 300;

/// Real time cannot reach it, so only the paused clock ends a call.
const LONG_TIMEOUT: Duration = Duration::from_secs(10_000);

/// Saves each append in `log` by the index in its first bytes, and states that index as its end.
fn save_append(log: &Mutex<Vec<u32>>, request: Request) {
    let Append { sequence, batch, .. } = Append::decode(request.frame.body.clone()).unwrap();
    let (mut log, index) = (log.lock().unwrap(), u32::from_le_bytes(*batch.first_chunk().unwrap()));
    if sequence > log.len() as u64 {
        log.push(index);
    }
    let appended = Appended { start: Position(0), end: Position(index.into()) };
    request.sender.send(|output| appended.encode(output, request.frame.request_id));
}

/// A few batches take two slots of the window.
fn create_batch(index: u32) -> Vec<u8> {
    let mut batch = index.to_le_bytes().to_vec();
    batch.resize(if index % 97 == 70 { (1 << 20) + 1 } else { 4 }, 0);
    batch
}

/// Starts every call in order, and meanwhile polls or drops random earlier ones. Returns the calls
/// that were not dropped, with their indexes.
async fn run_random_schedule<'a, T: Clone + 'a>(
    seed: u64,
    create_call: impl Fn(u32) -> LocalBoxFuture<'a, T>,
) -> Vec<(u32, LocalBoxFuture<'a, T>)> {
    let (mut random, mut calls) = (fastrand::Rng::with_seed(seed), Vec::new());
    let poll_call = |call: &mut LocalBoxFuture<'a, T>| {
        let output = call.now_or_never();
        let is_pending = output.is_none();
        if let Some(output) = output {
            *call = futures_util::future::poll_fn(move |_| output.clone().into()).boxed_local();
        }
        is_pending
    };
    for index in 0..CALL_COUNT {
        calls.push((index, tokio::task::unconstrained(create_call(index)).boxed_local()));
        poll_call(&mut calls.last_mut().unwrap().1);
        for _ in 0..random.usize(..8) {
            let call_index = random.usize(..calls.len());
            if poll_call(&mut calls[call_index].1) && calls.len() > 1 && random.usize(..20) == 0 {
                drop(calls.remove(call_index));
            }
        }
        if random.usize(..60) == 0 {
            for _ in 0..random.usize(..20) {
                yield_now().await;
            }
        }
    }
    calls
}

#[tokio::test]
async fn appends_keep_their_order_and_wait_for_no_suspended_call() {
    for seed in 0..20 {
        let (mut cluster, log) = (MockCluster::start().await, Mutex::default());
        let writer = cluster.client.open_writer().await.unwrap();
        let scenario = async {
            let append = |index| writer.append(create_batch(index)).boxed_local();
            let calls = run_random_schedule(seed, append).await;
            writer.append(create_batch(CALL_COUNT)).await.unwrap();
            for (index, call) in calls {
                assert_eq!(call.await.unwrap().end, Position(index.into()), "seed {seed}");
            }
        };
        cluster.run_with(scenario, |request| save_append(&log, request)).await;
        assert!(log.lock().unwrap().is_sorted_by(|left, right| left < right), "seed {seed}");
    }
}

#[tokio::test]
async fn submissions_keep_their_order_and_a_dropped_one_saves_nothing() {
    for seed in 0..20 {
        let (mut cluster, log) = (MockCluster::start().await, Mutex::default());
        let writer = cluster.client.open_writer().await.unwrap();
        let scenario = async {
            let submit = |index| {
                writer.submit(create_batch(index), None).map(|result| result.is_ok()).boxed_local()
            };
            let (indexes, calls): (Vec<_>, Vec<_>) =
                run_random_schedule(seed, submit).await.into_iter().unzip();
            assert!(join_all(calls).await.into_iter().all(|is_queued| is_queued));
            writer.close_by_reference().await.unwrap();
            indexes
        };
        let expected = cluster.run_with(scenario, |request| save_append(&log, request)).await;
        assert_eq!(*log.lock().unwrap(), expected, "seed {seed}");
    }
}

/// A signal handler can append, close the writer or raise while such a call is suspended.
#[tokio::test]
async fn suspended_call_of_a_blocked_thread_sends_nothing_and_delays_nothing() {
    let (mut cluster, log) = (MockCluster::start().await, Mutex::default());
    let writer = cluster.client.open_writer().await.unwrap();
    let submit =
        |index| writer.enqueue_batch(create_batch(index), None, None, AdmittedBy::BlockedThread);
    for index in 0..64 {
        drop(submit(index).now_or_never().unwrap().unwrap());
    }
    let [mut resumed, mut dropped, mut fenced] = [64, 65, 66].map(|index| Box::pin(submit(index)));
    assert!(
        [&mut resumed, &mut dropped, &mut fenced]
            .iter_mut()
            .all(|call| call.now_or_never().is_none())
    );
    let scenario = async {
        submit(67).await.unwrap().await.unwrap();
        drop((resumed.await.unwrap(), dropped));
        writer.close_by_reference().await.unwrap();
        fenced.await.err()
    };
    let error = cluster.run_with(scenario, |request| save_append(&log, request)).await;
    assert!(matches!(error, Some(ClientError::Service(ServiceError::Fenced { .. }))), "{error:?}");
    assert_eq!(log.lock().unwrap()[64..], [67, 64]);
}

#[tokio::test]
async fn transactions_commit_once_and_wait_for_no_suspended_call() {
    for seed in 0..10 {
        let (mut cluster, log) = (MockCluster::start().await, Mutex::default());
        let client = cluster.client.clone();
        let commit = |index| {
            let function = move |attempt: Transaction| async move {
                attempt.add_records(&create_batch(index))
            };
            client.run_transaction(function).boxed_local()
        };
        let scenario = async {
            let calls = run_random_schedule(seed, commit).await;
            commit(CALL_COUNT).await.unwrap();
            for (index, call) in calls {
                assert_eq!(call.await.unwrap().position, Position(index.into()), "seed {seed}");
            }
        };
        cluster.run_with(scenario, |request| save_append(&log, request)).await;
        let mut log = log.into_inner().unwrap();
        log.sort_unstable();
        assert!(log.is_sorted_by(|left, right| left < right), "seed {seed}");
    }
}

#[tokio::test]
async fn close_reports_an_error_that_only_an_intermediate_task_has_seen() {
    let mut cluster = MockCluster::start().await;
    let cause = ServiceError::invalid("the batch is malformed");
    for is_received in [false, true] {
        let writer = cluster.client.open_writer().await.unwrap();
        let scenario = async {
            let outcome = writer.submit(vec![1], None).await.unwrap().wait_for_outcome().await;
            assert!(!is_received || outcome.receive_result().is_err());
            drop(outcome);
            writer.close().await
        };
        let refuse_request = |request: Request| request.send_error(WHOLE_REQUEST, cause.clone());
        assert_eq!(cluster.run_with(scenario, refuse_request).await.is_ok(), is_received);
    }
}

async fn prepare_commit(client: &Client) -> impl Future<Output = Result<(), ClientError>> + use<> {
    let mut run = TransactionRun::new(client);
    run.start_attempt().await.unwrap().add_records(&[1]).unwrap();
    async move { run.finish_attempt(true).await.map(drop) }
}

#[tokio::test]
async fn commits_wait_for_their_session_concurrently() {
    let cluster = MockCluster::start().await;
    let client = cluster.client.with_timeout(LONG_TIMEOUT / 1000);
    cluster.log.lock().unwrap().ignored_method = Some(OpenWriter::METHOD);
    let commits = join_all((0..8).map(|_| prepare_commit(&client))).await;
    pause();
    let start_time = Instant::now();
    assert!(
        join_all(commits).await.iter().all(|result| result.clone().unwrap_err().is_retryable())
    );
    assert!(start_time.elapsed() < 2 * client.get_timeout(), "{:?}", start_time.elapsed());
}

#[tokio::test]
async fn conflict_of_a_cancelled_commit_hides_no_later_error_from_the_close() {
    let conflict = ServiceError::Conflict(Conflict {
        pages: Vec::new(),
        cause: ConflictCause::ForeignPosition,
        position: Position(100),
        has_reservation: false,
    });
    let cause = ServiceError::invalid("the batch is malformed");
    for (errors, expected) in
        [(vec![conflict.clone()], Ok(())), (vec![conflict, cause.clone()], Err(cause.into()))]
    {
        let mut cluster = MockCluster::start().await;
        let client = cluster.client.clone();
        for error in errors {
            let commit = prepare_commit(&client).await;
            let request = tokio::select! {
                _ = commit => panic!("the commit has no reply yet"),
                request = cluster.requests.recv() => request.unwrap(),
            };
            request.send_error(WHOLE_REQUEST, error);
        }
        assert_eq!(cluster.run_with(client.close_transaction_writer(), drop).await, expected);
    }
}

#[tokio::test]
async fn close_does_not_wait_for_a_suspended_commit_that_opens_the_session() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.client.clone();
    cluster.log.lock().unwrap().ignored_method = Some(OpenWriter::METHOD);
    let mut commit = Box::pin(prepare_commit(&client).await);
    assert!((&mut commit).now_or_never().is_none());
    wait_until(|| cluster.count_calls(OpenWriter::METHOD) > 0).await;
    cluster.run_with(client.close_transaction_writer(), drop).await.unwrap();
}

#[tokio::test]
async fn wait_for_the_saved_position_counts_against_the_timeout_of_a_read() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.client.with_timeout(LONG_TIMEOUT);
    client.open_connections().await.unwrap();
    let start_time = Instant::now();
    let read = client.read_at_saved_position(|at| client.get_page(PageId::new(1, 0), at));
    let mut read = Box::pin(read);
    assert!((&mut read).now_or_never().is_none());
    pause();
    advance(LONG_TIMEOUT * 7 / 10).await;
    resume();
    tokio::select! {
        result = &mut read => panic!("no worker has answered, but the read returns {result:?}"),
        _ = cluster.requests.recv() => {}
    }
    pause();
    advance(LONG_TIMEOUT * 4 / 10).await;
    assert!(read.await.unwrap_err().is_retryable());
    assert!(start_time.elapsed() < LONG_TIMEOUT * 3 / 2, "{:?}", start_time.elapsed());
}

/// A client's first reads share the fetch of the shard map and the poll for the epoch.
#[tokio::test]
async fn read_waits_for_no_suspended_read() {
    for poll_count in 1..12 {
        let mut cluster = MockCluster::start().await;
        let (client, page_id) = (cluster.client.clone(), PageId::new(1, 0));
        let mut suspended_read = Box::pin(client.get_page(page_id, Position(100)));
        for _ in 0..poll_count {
            tokio::time::sleep(Duration::from_millis(1)).await;
            assert!((&mut suspended_read).now_or_never().is_none());
        }
        let read = client.get_page(page_id, Position(100));
        assert_eq!(cluster.run_with(read, |request| request.send_body(0, &[])).await, Ok(None));
    }
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_read_counts_against_the_limit_on_reads_in_progress() {
    for kind in 0..3 {
        let cluster = MockCluster::start().await;
        let (client, page_id) = (&cluster.client, PageId::new(1, 0));
        let create_read = || match kind {
            0 => client.get_page(page_id, Position(0)).map(|result| result.err()).boxed_local(),
            1 => client
                .get_file_size(FileId(1), Position(0))
                .map(|result| result.err())
                .boxed_local(),
            _ => (client.read_at_saved_position(|position| client.get_page(page_id, position)))
                .map(|result| result.err())
                .boxed_local(),
        };
        let mut reads = Vec::from_iter((0..16_400).map(|_| create_read()));
        assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
        advance(Duration::from_secs(2)).await;
        let error = create_read().now_or_never().flatten().expect("the read is refused at once");
        assert!(error.is_retryable() && error.to_string().contains("reads in progress"), "{error}");
    }
}
