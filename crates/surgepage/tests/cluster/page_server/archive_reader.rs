//! The isolation and the memory of the archive reader, which here also answers unarchived positions.

use super::*;

const PAGE_ID: PageId = PageId::new(1, 0);

async fn connect_to_reader(scenario: &Scenario) -> Connection {
    open_connection(scenario.cluster.get_config(), Endpoint::ArchiveReader(WORKER)).await
}

fn request_pages(connection: &Connection, request_id: u64, position: Position, page_count: usize) {
    let page_ids = &vec![PAGE_ID.to_bytes(); page_count];
    let request = GetPages { position, epoch: ANY_EPOCH, wait_timeout: TIMEOUT, page_ids };
    connection.sender.send(|output| request.encode(output, request_id));
}

#[tokio::test]
async fn reads_that_wait_for_their_position_delay_no_other_read() {
    let scenario = Scenario::start_with(1, LONG_HISTORY, |config| {
        config.archive.as_mut().unwrap().upload_interval = TIMEOUT;
    })
    .await;
    let saved = scenario.writer.append(encode_write(PAGE_ID, 0, b"x")).await.unwrap().end;
    let mut connection = connect_to_reader(&scenario).await;
    (1..=64).for_each(|id| request_pages(&connection, id, saved + 1_000_000, 256));
    request_pages(&connection, 0, saved, 1);
    let frame = timeout(TIMEOUT, connection.reader.read_frame()).await.unwrap().unwrap();
    assert_eq!((frame.request_id, frame.kind, frame.body[0]), (0, FrameKind::Page, b'x'));
}

#[tokio::test]
async fn paused_clients_fail_no_read_of_another() {
    let scenario = Scenario::start_with(1, LONG_HISTORY, |config| {
        config.page_servers[0].memory_limit = ByteSize::mib(96);
    })
    .await;
    let saved = scenario.writer.append(encode_write(PAGE_ID, 0, b"x")).await.unwrap().end;
    let (mut active, mut paused_connections) = (connect_to_reader(&scenario).await, Vec::new());
    for request_id in 0..12 {
        let paused = paused_connections.push_mut(connect_to_reader(&scenario).await);
        (0..16).for_each(|id| request_pages(paused, id, saved, 256));
        paused.reader.read_frame().await.unwrap();
        request_pages(&active, request_id, saved, 1);
        let frame = timeout(TIMEOUT, active.reader.read_frame()).await.unwrap().unwrap();
        assert_eq!((frame.request_id, frame.kind), (request_id, FrameKind::Page));
    }
}
