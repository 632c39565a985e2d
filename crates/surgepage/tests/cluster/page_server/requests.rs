//! Position waits, overload and slow clients.

use surgepage_protocol::Epoch;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::control::page_server::{GetFileSize, ListPages, WatchLoad, WorkerLoad};
use surgepage_protocol::shard::ShardId;

use super::*;

impl Scenario {
    async fn connect_to_worker(&self) -> Connection {
        open_connection(self.cluster.get_config(), Endpoint::Worker(WORKER)).await
    }

    /// Requests the first `page_count` pages at the end of the log.
    fn send_request(&self, connection: &Connection, kind: FrameKind, id: u64, page_count: u32) {
        let page_ids: Vec<_> =
            (0..page_count).map(|block| PageId::new(1, block).to_bytes()).collect();
        let request = GetPages {
            position: self.history.end,
            epoch: ANY_EPOCH,
            wait_timeout: TIMEOUT,
            page_ids: &page_ids,
        };
        connection.sender.send(|output| request.encode_as(kind, output, id));
    }
}

#[tokio::test]
async fn read_waits_for_its_position_without_blocking_others() {
    let Scenario { cluster: _cluster, client, writer, .. } = Scenario::start(1, LONG_HISTORY).await;
    let page_id = PageId::new(1, 0);
    let batch = encode_write(page_id, 0, b"new");
    let saved = writer.append(encode_write(page_id, 0, b"old")).await.unwrap().end;
    let future = saved + batch.len() as u64;

    let (start, wait_timeout) = (Instant::now(), Duration::from_millis(50));
    let options = ReadOptions { position_wait_timeout: Some(wait_timeout), ..Default::default() };
    let error = client.get_page_with_options(page_id, future, options).await.unwrap_err();
    let expected = ServiceError::NotYetReceived { requested: future, received: saved };
    assert!(matches!(&error, ClientError::Service(error) if *error == expected), "{error}");
    assert!(start.elapsed() >= wait_timeout);

    let options = ReadOptions { position_wait_timeout: Some(TIMEOUT), ..Default::default() };
    let (page, ()) = tokio::join!(client.get_page_with_options(page_id, future, options), async {
        assert!(client.get_page(page_id, saved).await.unwrap().unwrap().starts_with(b"old"));
        writer.append(batch).await.unwrap();
    });
    assert!(page.unwrap().unwrap().starts_with(b"new"));
}

#[tokio::test]
async fn get_page_command_reads_a_saved_position_that_one_copy_lacks() {
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 2, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        config.position_wait_timeout = Duration::from_millis(1)
    });
    let scenario = Scenario::connect(cluster.await).await;
    scenario.inject_fault(InjectedFault::PartitionFrom(PeerKind::LogReplicas), LONG_HISTORY).await;
    let page_id = PageId::new(1, 0);
    let saved = scenario.writer.append(encode_write(page_id, 0, b"new")).await.unwrap().end;
    // The refusal of the lagging copy then precedes the reply of the other one.
    let fault = InjectedFault::SlowNetwork { delay_micros: 100_000 };
    let other_worker = WorkerId { server: ServerId(1), index: 0 };
    let request = InjectFault { fault, duration: LONG_HISTORY };
    scenario.client.call_worker(other_worker, &request).await.unwrap();
    let position = saved.to_string();
    let arguments = ["get-page", "--page", "1:0", "--position", &position, "--timeout", "60s"];
    assert!(scenario.cluster.run_command(&arguments).expect_success().contains("|new."));
}

#[tokio::test]
async fn large_requests_of_many_connections_do_not_pass_the_limit_on_waiting_pages() {
    const PAGE_COUNT: u32 = 256;
    let mut scenario = Scenario::start_with(1, LONG_HISTORY, |config| {
        config.position_wait_timeout = TIMEOUT;
    })
    .await;
    let mut connections = Vec::new();
    let page_counts = [&[PAGE_COUNT; 128][..], &[16, PAGE_COUNT]].concat();
    for (index, page_count) in page_counts.into_iter().enumerate() {
        let mut connection = scenario.connect_to_worker().await;
        // Request 1 waits. Request 2 is answered at once, and after a refusal of request 1.
        for (id, position, page_count) in [(1, Position(1), page_count), (2, Position(0), 1)] {
            scenario.history.end = position;
            scenario.send_request(&connection, FrameKind::GetPages, id, page_count);
        }
        let is_refused = connection.reader.read_frame().await.unwrap().request_id == 1;
        assert_eq!(is_refused, index == 129, "connection {index}");
        connections.push(connection);
    }
}

#[tokio::test]
async fn file_size_calls_that_wait_count_towards_the_limit_on_control_requests() {
    const MAX_CALL_COUNT: u64 = 256;
    let scenario = Scenario::start_with(1, LONG_HISTORY, |config| {
        config.position_wait_timeout = TIMEOUT;
    })
    .await;
    let mut connection = scenario.connect_to_worker().await;
    let (page_id, mut position) = (PageId::new(1, 0), scenario.history.end);
    let batch = encode_write(page_id, 0, b"x");
    // The second pass shows that answered calls no longer count.
    for _ in 0..2 {
        position = position + batch.len() as u64;
        let shard_map_version = scenario.client.get_shard_map().await.unwrap().version;
        let call =
            GetFileSize { file: page_id.file, position, epoch: ANY_EPOCH, shard_map_version };
        (0..=MAX_CALL_COUNT)
            .for_each(|id| connection.sender.send(|output| call.encode(output, id)));
        let frame = connection.reader.read_frame().await.unwrap();
        assert_eq!((frame.request_id, frame.kind), (MAX_CALL_COUNT, FrameKind::Error));
        assert!(matches!(frame.parse_json().unwrap(), ServiceError::Unavailable { .. }));
        scenario.writer.append(batch.clone()).await.unwrap();
        for _ in 0..MAX_CALL_COUNT {
            assert!(connection.reader.read_frame().await.unwrap().request_id < MAX_CALL_COUNT);
        }
    }
}

#[tokio::test]
async fn overloaded_worker_refuses_new_reads_at_once() {
    let mut scenario = Scenario::start_with(1, LONG_HISTORY, |config| {
        (config.no_archive, config.policy) = (true, "idle".to_owned());
    })
    .await;
    scenario.append_records(2 * MAX_APPLY_LAG_BYTES).await;
    let end = scenario.history.end;
    scenario.wait_for_status("the log is applied", |status| status.applied == end).await;
    // The restart empties the cache and no replay refills it, so every read waits for the disk.
    scenario.cluster.stop(SERVER).await.unwrap();
    scenario.cluster.start_and_wait().await;
    let delay_micros = LONG_HISTORY.as_micros() as u64;
    scenario.inject_fault(InjectedFault::SlowDisk { delay_micros }, LONG_HISTORY).await;

    let mut connection = scenario.connect_to_worker().await;
    let error: ServiceError = wait_until("a read is refused", async || {
        scenario.send_request(&connection, FrameKind::GetPages, 0, 64);
        loop {
            let frame = timeout(Duration::from_millis(150), connection.reader.read_frame())
                .await
                .ok()?
                .unwrap();
            if frame.kind == FrameKind::Error {
                return Some(frame.parse_json().unwrap());
            }
        }
    })
    .await;
    assert!(error.is_retryable() && error.to_string().contains("overloaded"), "{error}");
}

#[tokio::test]
async fn slow_client_gets_every_reply_intact() {
    const REQUEST_COUNT: u64 = 16;
    const PAGE_COUNT: u32 = 256;
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    scenario.append_records(MAX_APPLY_LAG_BYTES).await;
    let mut connection = scenario.connect_to_worker().await;
    // The 32 MiB of replies exceed the socket's buffers. Copies are never refused for overload.
    for request_id in 0..REQUEST_COUNT {
        scenario.send_request(&connection, FrameKind::CopyPages, request_id, PAGE_COUNT);
    }
    tokio::time::sleep(Duration::from_millis(300)).await;
    let mut answered_items = BTreeSet::new();
    while answered_items.len() < REQUEST_COUNT as usize * PAGE_COUNT as usize {
        let frame = timeout(TIMEOUT, connection.reader.read_frame()).await.unwrap().unwrap();
        assert_eq!(frame.kind, FrameKind::Page);
        assert!(answered_items.insert((frame.request_id, frame.item_index)));
    }
}

#[tokio::test]
async fn lagging_worker_reports_its_pressure_ahead_of_the_next_page() {
    // This policy replays nothing at a lag of 90% of the bound, so the pressure persists.
    let mut scenario = Scenario::start_with(1, LONG_HISTORY, |config| {
        (config.no_archive, config.policy) = (true, "age:0.92".to_owned());
    })
    .await;
    let mut connection = scenario.connect_to_worker().await;
    wait_until("an idle worker reports no pressure", async || {
        connection.sender.send(|output| WatchLoad::default().encode(output, 7));
        let frame = connection.reader.read_frame().await.unwrap();
        (frame.parse_json::<WorkerLoad>().unwrap().pressure == 0).then_some(())
    })
    .await;

    scenario.append_records(MAX_APPLY_LAG_BYTES * 90 / 100).await;
    // The core adds to the pressure until it is idle again.
    wait_until("the pressure of the final lag is reported", async || {
        scenario.send_request(&connection, FrameKind::GetPages, 0, 1);
        let frame = connection.reader.read_frame().await.unwrap();
        let load: WorkerLoad = (frame.request_id == 7).then(|| frame.parse_json().unwrap())?;
        assert_eq!(connection.reader.read_frame().await.unwrap().kind, FrameKind::Page);
        (load.pressure == 30).then_some(())
    })
    .await;
}

#[tokio::test]
async fn page_list_is_refused_for_an_epoch_that_the_worker_has_not_joined() {
    let Scenario { cluster: _cluster, client, writer, .. } = Scenario::start(1, LONG_HISTORY).await;
    let position = writer.append(encode_write(PageId::new(1, 0), 0, b"x")).await.unwrap().end;
    client.get_page(PageId::new(1, 0), position).await.unwrap();
    let epoch = client.get_shard_map().await.unwrap().epoch;
    let create_request = |epoch| ListPages { shard: ShardId(0), position, epoch, cursor: 0 };
    client.call_worker(WORKER, &create_request(epoch)).await.unwrap();
    let error = client.call_worker(WORKER, &create_request(Epoch(epoch.0 + 1))).await.unwrap_err();
    assert!(error.to_string().contains("has not joined log epoch"), "{error}");
}
