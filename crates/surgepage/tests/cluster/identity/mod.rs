//! Nodes and clients that meet another log, or other fixed settings, than their own.

mod epochs;
mod migrated_stores;
mod settings;
mod unmounted_disks;

use std::time::Duration;

use surgepage_client::{Client, PageId, Position};
use surgepage_local_cluster::NodeId;
use surgepage_protocol::{ReplicaId, ServerId};

use crate::harness::encode_write;

const REPLICAS: [NodeId; 3] = [
    NodeId::LogReplica(ReplicaId(0)),
    NodeId::LogReplica(ReplicaId(1)),
    NodeId::LogReplica(ReplicaId(2)),
];
const SERVERS: [NodeId; 2] = [NodeId::PageServer(ServerId(0)), NodeId::PageServer(ServerId(1))];

/// How long a call that must not succeed may try.
const REFUSED_CALL_TIMEOUT: Duration = Duration::from_secs(1);

async fn append_text(client: &Client, text: &[u8]) -> Position {
    let writer = client.open_writer().await.unwrap();
    writer.append(encode_write(PageId::new(1, 0), 0, text)).await.unwrap().end
}

async fn assert_text(client: &Client, position: Position, expected_text: &[u8]) {
    let page = client.get_page(PageId::new(1, 0), position).await.unwrap().unwrap();
    assert_eq!(&page[..expected_text.len()], expected_text);
}
