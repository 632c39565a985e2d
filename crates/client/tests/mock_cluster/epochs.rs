//! Calls that are in flight when the log begins a new epoch.

use std::time::Duration;

use futures_util::FutureExt;
use surgepage_client::{ClientError, LeaseId, PAGE_SIZE, PageId, Position, ServiceError};
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::{AcquireLease, ReleaseLease, Subscribe};
use surgepage_protocol::frame::WHOLE_REQUEST;
use surgepage_protocol::lineage::{Lineage, Origin, compute_history_key};
use surgepage_protocol::message::GetPages;
use surgepage_protocol::records::{RecordsFrame, RecordsHeader};
use surgepage_protocol::{Epoch, Term};

use crate::{MockCluster, Request};

const EPOCH_ENDED: ClientError =
    ClientError::EpochEnded { pinned_epoch: Epoch(1), current_epoch: Epoch(2) };

/// Returns a handler whose epoch 1 ends after one page. A page's bytes are its epoch and position.
fn create_read_handler(cluster: &MockCluster) -> impl FnMut(Request) + use<> {
    let shard_map = cluster.shard_map.clone();
    move |request| {
        let message = GetPages::decode(&request.frame.body).unwrap();
        let epoch = &mut shard_map.lock().unwrap().epoch;
        for index in 0..message.page_ids.len() as u16 {
            if std::mem::replace(epoch, Epoch(2)) == message.epoch {
                let page = [message.epoch.0 as u8, message.position.0 as u8].repeat(PAGE_SIZE / 2);
                request.send_body(index, &page);
            } else {
                request.send_error(index, ServiceError::unavailable("the epoch differs"));
            }
        }
    }
}

#[tokio::test]
async fn pages_of_one_call_come_from_one_epoch() {
    for page_count in [2, 300] {
        let mut cluster = MockCluster::start().await;
        let (client, handle_request) = (cluster.client.clone(), create_read_handler(&cluster));
        client.follow_epochs();
        let page_ids = Vec::from_iter((0..page_count).map(|block| PageId::new(1, block)));
        let read = client.get_pages(&page_ids, Position(100));
        let pages = cluster.run_with(read, handle_request).await.unwrap();
        let epochs = Vec::from_iter(pages.into_iter().map(|page| page.unwrap()[0]));
        assert_eq!(epochs, vec![2; page_ids.len()]);
    }
}

#[tokio::test]
async fn pinned_lease_call_fails_if_the_next_epoch_answers_it() {
    for is_renewal in [true, false] {
        let mut cluster = MockCluster::start().await;
        let (client, shard_map) = (cluster.client.clone(), cluster.shard_map.clone());
        client.pin_epoch().await.unwrap();
        let handle_request = |Request { frame, sender, .. }| {
            shard_map.lock().unwrap().epoch = Epoch(2);
            sender.send(|output| match is_renewal {
                true => AcquireLease::encode_reply(output, frame.request_id, &Ok(LeaseId(1))),
                false => ReleaseLease::encode_reply(output, frame.request_id, &Ok(())),
            });
        };
        let call = async {
            match is_renewal {
                true => client.renew_lease(LeaseId(1), Position(0), Duration::MAX).await.map(drop),
                false => client.release_lease(LeaseId(1)).await,
            }
        };
        assert_eq!(cluster.run_with(call, handle_request).await, Err(EPOCH_ENDED));
        assert_eq!(client.get_shard_map().await, Err(EPOCH_ENDED));
    }
}

#[tokio::test]
async fn pinned_client_names_the_history_of_a_single_current_replica() {
    let mut cluster = MockCluster::start_with([0; 3], 3).await;
    let client = cluster.client.clone();
    client.pin_epoch().await.unwrap();
    cluster.log.lock().unwrap().is_majority_silent = true;
    cluster.log.lock().unwrap().history_id = 7;
    // A page has the low byte of the key that its request names.
    let handle_request = |request: Request| {
        let key = GetPages::decode(&request.frame.body).unwrap().epoch;
        request.send_body(0, &[key.0 as u8; PAGE_SIZE]);
    };
    let read_until_change = async {
        let expected = compute_history_key(Epoch(1), 7).0 as u8;
        let page_id = PageId::new(1, 0);
        while client.get_page(page_id, Position(100)).await.unwrap().unwrap()[0] != expected {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    cluster.run_with(read_until_change, handle_request).await;
}

#[tokio::test]
async fn pinned_writer_does_not_close_successfully_in_the_next_epoch() {
    let cluster = MockCluster::start().await;
    cluster.client.pin_epoch().await.unwrap();
    let writer = cluster.client.open_writer().await.unwrap();
    cluster.shard_map.lock().unwrap().epoch = Epoch(2);
    assert_eq!(writer.close().await, Err(EPOCH_ENDED));
}

#[tokio::test]
async fn pinned_subscription_fails_if_its_connection_enters_the_next_epoch() {
    let mut cluster = MockCluster::start().await;
    let shard_map = cluster.shard_map.clone();
    cluster.client.pin_epoch().await.unwrap();
    let mut subscription = cluster.client.subscribe(Position(0));
    let handle_request = |request: Request| {
        let (request_id, mut lineage) = (request.frame.request_id, Lineage::default());
        if std::mem::replace(&mut shard_map.lock().unwrap().epoch, Epoch(2)) == Epoch(2) {
            return request.send_error(WHOLE_REQUEST, ServiceError::unavailable("it is starting"));
        }
        for epoch in [1, 2] {
            lineage.start_term(Position(0), Origin { epoch: Epoch(epoch), term: Term(epoch) });
            let reply = Ok(lineage.clone());
            request.sender.send(|output| Subscribe::encode_reply(output, request_id, &reply));
        }
        let header = RecordsHeader { end: Position(100), ..Default::default() };
        request
            .sender
            .send(|output| RecordsFrame { header, entries: &[] }.encode(output, request_id));
    };
    assert_eq!(cluster.run_with(subscription.read_range(), handle_request).await, Err(EPOCH_ENDED));
}

#[tokio::test]
async fn saved_position_is_not_read_in_the_next_epoch() {
    let mut cluster = MockCluster::start().await;
    let (client, handle_request) = (cluster.client.clone(), create_read_handler(&cluster));
    client.follow_epochs();
    let page_ids = [0, 1].map(|block| PageId::new(1, block));
    let read = client.read_at_saved_position(|position| client.get_pages(&page_ids, position));
    for page in cluster.run_with(read, handle_request).await.unwrap() {
        assert_eq!(page.unwrap()[..2], [2, 200]);
    }
}

#[tokio::test]
async fn client_fails_in_the_next_epoch_until_the_program_accepts_it() {
    let mut cluster = MockCluster::start().await;
    let (client, sibling) = (cluster.client.clone(), cluster.client.create_sibling());
    let page_ids = [0, 1].map(|block| PageId::new(1, block));
    let handle_request = create_read_handler(&cluster);
    let read = client.get_pages(&page_ids, Position(100));
    assert_eq!(cluster.run_with(read, handle_request).await, Err(EPOCH_ENDED));
    for client in [&client, &sibling] {
        assert_eq!(client.open_writer().await.err(), Some(EPOCH_ENDED));
        assert_eq!(client.get_saved_position().await, Err(EPOCH_ENDED));
        assert_eq!(client.get_file_size(page_ids[0].file, Position(0)).await, Err(EPOCH_ENDED));
        assert_eq!(client.subscribe(Position(0)).read_batch().await, Err(EPOCH_ENDED));
    }

    sibling.accept_epoch().await.unwrap();
    client.open_writer().await.unwrap();
    let handle_request = create_read_handler(&cluster);
    let page = cluster.run_with(client.get_page(page_ids[0], Position(100)), handle_request).await;
    assert_eq!(page.unwrap().unwrap()[0], 2);
}

#[tokio::test]
async fn first_writer_of_the_next_epoch_is_refused() {
    let cluster = MockCluster::start().await;
    cluster.client.get_saved_position().await.unwrap();
    cluster.shard_map.lock().unwrap().epoch = Epoch(2);
    assert_eq!(cluster.client.open_writer().await.err(), Some(EPOCH_ENDED));
}

#[tokio::test]
async fn read_in_flight_fails_although_another_task_accepts_the_next_epoch() {
    let mut cluster = MockCluster::start().await;
    let (client, handle_request) = (cluster.client.clone(), create_read_handler(&cluster));
    client.open_connections().await.unwrap();
    let mut read = Box::pin(client.get_page(PageId::new(1, 0), Position(100)));
    assert!((&mut read).now_or_never().is_none());
    cluster.shard_map.lock().unwrap().epoch = Epoch(2);
    client.accept_epoch().await.unwrap();
    assert_eq!(cluster.run_with(read, handle_request).await, Err(EPOCH_ENDED));
}
