//! Failover, hedging, probing and shard map refresh.

use std::cell::Cell;
use std::time::Duration;

use futures_util::FutureExt;
use surgepage_client::{
    Client, ClientError, Endpoint, PAGE_SIZE, PageId, Position, ReadOptions, ServiceError,
};
use surgepage_config::ArchiveConfig;
use surgepage_protocol::control::page_server::GetFileSize;
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{FrameKind, WHOLE_REQUEST, encode_frame};
use surgepage_protocol::message::GetPages;

use crate::{MockCluster, Request};

const PAGE: PageId = PageId::new(1, 0);
const POSITION: Position = Position(100);

impl Request {
    fn get_server(&self) -> u8 {
        let Endpoint::Worker(worker) = self.endpoint else { panic!("a read went to the log") };
        worker.server.0 as u8
    }

    /// Answers the items in reverse order. A page holds its id, and then the server's id.
    fn send_pages(&self, find_error: impl Fn(PageId) -> Option<ServiceError>) {
        for (index, id) in
            GetPages::decode(&self.frame.body).unwrap().page_ids.iter().enumerate().rev()
        {
            match find_error(PageId::from_bytes(id)) {
                Some(error) => self.send_error(index as u16, error),
                None => self.send_body(
                    index as u16,
                    &[&id[..], &[self.get_server(); PAGE_SIZE - 20]].concat(),
                ),
            }
        }
    }

    pub fn send_body(&self, index: u16, body: &[u8]) {
        self.sender.send(|output| {
            encode_frame(output, FrameKind::Page, self.frame.request_id, index, |output| {
                output.extend_from_slice(body)
            });
        });
    }
}

/// Reads a page, and returns the id of the server that answered.
async fn find_answering_server(client: &surgepage_client::Client) -> Result<u8, ClientError> {
    Ok(client.get_page(PAGE, POSITION).await?.unwrap()[20])
}

fn create_corrupt_error() -> ServiceError {
    ServiceError::corrupt("checksum")
}

#[tokio::test]
async fn each_page_comes_from_the_copy_on_which_it_is_intact() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.client.clone();
    let page_ids: Vec<PageId> = (0..700).map(|index| PageId::new(1, index * 7 % 600)).collect();
    let handle_request = |request: Request| {
        request.send_pages(|id| {
            (id.block as u8 % 2 != request.get_server()).then(create_corrupt_error)
        });
    };
    let pages =
        cluster.run_with(client.get_pages(&page_ids, POSITION), handle_request).await.unwrap();
    assert_eq!(pages.len(), page_ids.len());
    for (id, page) in page_ids.into_iter().zip(pages) {
        assert_eq!(page.unwrap()[..20], id.to_bytes());
    }
}

#[tokio::test]
async fn read_at_the_saved_position_starts_again_if_that_position_has_become_too_old() {
    for (failure_count, is_success) in [(1, true), (usize::MAX, false)] {
        let mut cluster = MockCluster::start().await;
        let (client, call_count) = (cluster.client.clone(), std::cell::Cell::new(0));
        let read = client.read_at_saved_position(|requested| {
            let has_expired = call_count.replace(call_count.get() + 1) < failure_count;
            let error = ServiceError::TooOld { requested, oldest_readable: requested + 1 };
            async move { if has_expired { Err(error.into()) } else { Ok(()) } }
        });
        assert_eq!(cluster.run_with(read, |_| {}).await.is_ok(), is_success);
        // The mock's saved position stays the same, so a third call could not succeed.
        assert_eq!(call_count.get(), 2);
    }
}

#[tokio::test]
async fn permanent_error_is_returned_only_if_every_copy_gives_one() {
    let too_old = ServiceError::TooOld { requested: POSITION, oldest_readable: POSITION + 1 };
    for error in [too_old, create_corrupt_error()] {
        for (failing_count, expected) in [(1, Ok(1)), (2, Err(error.clone().into()))] {
            let mut cluster = MockCluster::start().await;
            let client = cluster.client.clone();
            let handle_request = |request: Request| {
                request
                    .send_pages(|_| (request.get_server() < failing_count).then(|| error.clone()))
            };
            assert_eq!(
                cluster.run_with(find_answering_server(&client), handle_request).await,
                expected
            );
        }
    }
}

#[tokio::test]
async fn malformed_reply_is_never_returned_as_a_page() {
    for (item_index, byte_count) in [(0, 100), (1, PAGE_SIZE), (WHOLE_REQUEST, 0)] {
        let mut cluster = MockCluster::start().await;
        let client = cluster.client.clone();
        let handle_request = |request: Request| match request.get_server() {
            0 => request.send_body(item_index, &vec![0; byte_count]),
            _ => request.send_pages(|_| None),
        };
        assert_eq!(cluster.run_with(find_answering_server(&client), handle_request).await, Ok(1));
    }
}

#[tokio::test]
async fn silent_copy_gets_only_probes_until_it_answers_again() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.client.clone();
    let (is_silent, ignored_count) = (Cell::new(true), Cell::new(0));
    let scenario = async {
        // More reads are in flight than the hedging budget covers.
        let reads = (0..200).map(|_| find_answering_server(&client));
        assert_eq!(futures_util::future::try_join_all(reads).await, Ok(vec![1; 200]));
        for _ in 0..500 {
            assert_eq!(find_answering_server(&client).await, Ok(1));
        }
        assert!(ignored_count.get() < 450, "{ignored_count:?}");
        is_silent.set(false);
        while find_answering_server(&client).await != Ok(0) {}
    };
    let handle_request = |request: Request| match request.get_server() {
        0 if is_silent.get() => ignored_count.update(|count| count + 1),
        _ => request.send_pages(|_| None),
    };
    cluster.run_with(scenario, handle_request).await;
}

#[tokio::test]
async fn late_reply_to_a_cancelled_read_answers_no_other_read() {
    let mut cluster = MockCluster::start().await;
    cluster.move_shard(&[0]);
    let client = cluster.client.clone();
    let cancelled = tokio::select! {
        result = client.get_page(PageId::new(2, 2), POSITION) => panic!("{result:?}"),
        request = cluster.requests.recv() => request.unwrap(),
    };
    let handle_request = |request: Request| {
        [&cancelled, &request].iter().for_each(|request| request.send_pages(|_| None))
    };
    let page = cluster.run_with(client.get_page(PAGE, POSITION), handle_request).await;
    assert_eq!(page.unwrap().unwrap()[..20], PAGE.to_bytes());
}

#[tokio::test]
async fn read_follows_a_shard_whose_old_copies_refuse_or_stay_silent() {
    for is_silent in [false, true] {
        let mut cluster = MockCluster::start().await;
        let client = cluster.client.clone();
        client.get_shard_map().await.unwrap();
        let shard_map_version = cluster.move_shard(&[2]);
        let handle_request = |request: Request| match request.get_server() {
            2 => request.send_pages(|_| None),
            _ if is_silent => {}
            _ => request.send_error(WHOLE_REQUEST, ServiceError::WrongServer { shard_map_version }),
        };
        assert_eq!(cluster.run_with(find_answering_server(&client), handle_request).await, Ok(2));
    }
}

#[tokio::test]
async fn not_yet_received_is_retried_unless_the_caller_bounds_the_wait() {
    let error = ServiceError::NotYetReceived { requested: POSITION, received: Position(0) };
    for (position_wait_timeout, expected) in
        [(None, None), (Some(Duration::ZERO), Some(error.clone().into()))]
    {
        let mut cluster = MockCluster::start().await;
        let client = cluster.client.clone();
        let mut refusals = std::iter::repeat_n(error.clone(), 5);
        let handle_request = |request: Request| match refusals.next() {
            Some(error) => request.send_error(WHOLE_REQUEST, error),
            None => request.send_pages(|_| None),
        };
        let read = client.get_page_with_options(
            PAGE,
            POSITION,
            ReadOptions { timeout: None, position_wait_timeout },
        );
        assert_eq!(cluster.run_with(read, handle_request).await.err(), expected);
    }
}

#[tokio::test]
async fn read_times_out_when_every_copy_is_silent() {
    let cluster = MockCluster::start().await;
    let timeout = Duration::from_millis(50);
    assert_eq!(
        find_answering_server(&cluster.client.with_timeout(timeout)).await,
        Err(ClientError::Timeout { timeout })
    );
}

#[tokio::test]
async fn file_size_is_retried_while_the_other_copy_is_silent() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.client.clone();
    client.get_shard_map().await.unwrap();
    let shard_map_version = cluster.move_shard(&[0, 1]);
    let mut first_error = Some(ServiceError::unavailable("recovering"));
    let handle_request = |request: Request| {
        let call: GetFileSize =
            request.frame.parse_json::<ControlCall>().unwrap().parse_params().unwrap();
        let reply = match request.get_server() {
            0 => return,
            _ if call.shard_map_version < shard_map_version => {
                Err(ServiceError::WrongServer { shard_map_version })
            }
            _ => first_error.take().map_or(Ok(7), Err),
        };
        request
            .sender
            .send(|output| GetFileSize::encode_reply(output, request.frame.request_id, &reply));
    };
    assert_eq!(
        cluster.run_with(client.get_file_size(PAGE.file, POSITION), handle_request).await,
        Ok(7)
    );
}

#[tokio::test]
async fn file_size_follows_a_shard_whose_only_copy_stays_silent() {
    let mut cluster = MockCluster::start().await;
    cluster.move_shard(&[0]);
    let client = cluster.client.clone();
    let mut call = std::pin::pin!(client.get_file_size(PAGE.file, POSITION));
    let _unanswered_request = tokio::select! {
        result = &mut call => panic!("{result:?}"),
        request = cluster.requests.recv() => request.unwrap(),
    };
    cluster.move_shard(&[2]);
    let handle_request = |request: Request| {
        if request.get_server() == 2 {
            let request_id = request.frame.request_id;
            request.sender.send(|output| GetFileSize::encode_reply(output, request_id, &Ok(7)));
        }
    };
    assert_eq!(cluster.run_with(call, handle_request).await, Ok(7));
}

#[tokio::test]
async fn outage_causes_few_retries_and_fails_no_read() {
    let mut cluster = MockCluster::start().await;
    cluster.move_shard(&[0]);
    let client = cluster.client.clone();
    let (is_down, refusal_count) = (Cell::new(true), Cell::new(0));
    let reads =
        futures_util::future::try_join_all((0..2000).map(|_| find_answering_server(&client)));
    let end_outage = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        is_down.set(false);
    };
    let handle_request = |request: Request| {
        refusal_count.update(|count| count + usize::from(is_down.get()));
        request.send_pages(|_| is_down.get().then(|| ServiceError::unavailable("overloaded")));
    };
    let (servers, ()) =
        cluster.run_with(futures_util::future::join(reads, end_outage), handle_request).await;
    assert_eq!(servers, Ok(vec![0; 2000]));
    assert!(refusal_count.get() < 3000, "{refusal_count:?}");
}

#[tokio::test]
async fn difference_in_pressure_moves_that_share_of_reads_to_the_other_copy() {
    for (pressures, expected) in
        [([30, 50, 0], 0..1), ([90, 40, 0], 80..120), ([200, 0, 0], 145..175)]
    {
        let mut cluster = MockCluster::start_with_pressures(pressures).await;
        let client = cluster.client.clone();
        // Each copy refuses twice. The second refusal follows its report of the pressure.
        for _ in 0..2 {
            let refuse = |request: Request| request.send_pages(|_| Some(create_corrupt_error()));
            cluster.run_with(client.get_page(PAGE, POSITION), refuse).await.unwrap_err();
        }
        let mut moved_count = 0;
        for file in 0..200 {
            // A read that is polled only once cannot hedge.
            assert!(client.get_page(PageId::new(file, 0), POSITION).now_or_never().is_none());
            moved_count += cluster.requests.recv().await.unwrap().get_server();
        }
        assert!(expected.contains(&moved_count), "{pressures:?}: {moved_count}");
    }
}

#[tokio::test]
async fn corrupt_error_is_retryable_while_the_other_copy_is_silent_or_unavailable() {
    for is_silent in [false, true] {
        let mut cluster = MockCluster::start().await;
        let client = cluster.client.with_timeout(Duration::from_secs(1));
        let handle_request = |request: Request| match request.get_server() {
            0 => request.send_pages(|_| Some(create_corrupt_error())),
            _ if is_silent => {}
            _ => request.send_pages(|_| Some(ServiceError::unavailable("it is starting"))),
        };
        let error =
            cluster.run_with(find_answering_server(&client), handle_request).await.unwrap_err();
        assert!(error.is_retryable(), "{error}");
    }
}

#[tokio::test]
async fn file_size_fails_for_good_only_if_every_copy_does() {
    let too_old = ServiceError::TooOld { requested: POSITION, oldest_readable: POSITION + 1 };
    for error in [too_old, create_corrupt_error()] {
        for other_reply in [Ok(7), Err(error.clone())] {
            let mut cluster = MockCluster::start().await;
            let client = cluster.client.clone();
            let mut first_error = Some(ServiceError::unavailable("it is starting"));
            let handle_request = |request: Request| {
                let reply = match request.get_server() {
                    0 => Err(error.clone()),
                    _ => first_error.take().map_or(other_reply.clone(), Err),
                };
                let request_id = request.frame.request_id;
                request.sender.send(|output| GetFileSize::encode_reply(output, request_id, &reply));
            };
            let result =
                cluster.run_with(client.get_file_size(PAGE.file, POSITION), handle_request).await;
            assert_eq!(result, other_reply.map_err(ClientError::Service));
        }
    }
}

#[tokio::test]
async fn standing_queue_refuses_new_reads_and_keeps_the_admitted_ones() {
    let mut cluster = MockCluster::start().await;
    cluster.move_shard(&[0]);
    let client = cluster.client.clone();
    cluster.run_with(find_answering_server(&client), |r| r.send_pages(|_| None)).await.unwrap();
    let mut reads = tokio::task::JoinSet::new();
    let mut start_read = || {
        let client = client.clone();
        reads.spawn(async move { find_answering_server(&client).await });
    };
    (0..16_384).for_each(|_| start_read());
    let mut requests = Vec::new();
    while requests.len() < 16_384 {
        requests.push(cluster.requests.recv().await.unwrap());
    }
    let wait_for_refusal = async {
        loop {
            if let Some(result) = client.get_page(PAGE, POSITION).now_or_never() {
                return result.unwrap_err();
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let error = cluster.run_with(wait_for_refusal, drop).await;
    assert!(error.is_retryable() && error.to_string().contains("16384 reads"), "{error}");
    let send_page = |request: Request| request.send_body(0, &[0; PAGE_SIZE]);
    requests.into_iter().for_each(send_page);
    assert!(cluster.run_with(reads.join_all(), send_page).await.iter().all(Result::is_ok));
    assert_eq!(cluster.run_with(find_answering_server(&client), send_page).await, Ok(0));
}

#[tokio::test]
async fn deadline_of_an_archive_read_keeps_the_earlier_error() {
    let mut cluster = MockCluster::start().await;
    let mut config = cluster.client.get_config().clone();
    let archive = ArchiveConfig { url: "file:///archive".to_owned(), ..Default::default() };
    (config.no_archive, config.archive) = (false, Some(archive));
    let client = Client::new(&config).unwrap().with_timeout(Duration::from_secs(10_000));
    let error = ServiceError::NotYetReceived { requested: POSITION, received: Position(0) };
    let mut archive_request_count = 0;
    let mut read = Box::pin(client.get_page(PAGE, POSITION));
    // Both archive readers refuse the first round, and are silent in the second.
    while archive_request_count < 3 {
        let request = tokio::select! {
            result = &mut read => panic!("the read returns {result:?} before its deadline"),
            request = cluster.requests.recv() => request.unwrap(),
        };
        if let Endpoint::Worker(_) = request.endpoint {
            let cause = ServiceError::TooOld { requested: POSITION, oldest_readable: POSITION + 1 };
            request.send_error(WHOLE_REQUEST, cause);
        } else if request.frame.kind == FrameKind::GetPages {
            archive_request_count += 1;
            (archive_request_count < 3).then(|| request.send_error(WHOLE_REQUEST, error.clone()));
        }
    }
    tokio::time::pause();
    tokio::time::advance(client.get_timeout()).await;
    assert_eq!(read.await, Err(error.into()));
}
