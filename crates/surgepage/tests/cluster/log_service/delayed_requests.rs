//! Abandoned copies of requests that arrive after a later request.

use std::num::NonZeroU64;
use std::time::Duration;

use surgepage_client::{Position, ServiceError};
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::control::change_version::ChangeVersion;
use surgepage_protocol::control::clients::{ClientLimit, LimitClient, ListClients};
use surgepage_protocol::control::holders::ListLeases;
use surgepage_protocol::control::log::{AcquireLease, GetReplicaStatus, GetShardMap, ReleaseLease};
use surgepage_protocol::control::overrides::{ChangeOverrides, Override, TimedOverride};
use surgepage_protocol::{ReplicaId, ServerId};
use surgepage_transport::{TransportError, parse_reply};

use super::LogCluster;

const REPLICA: ReplicaId = ReplicaId(0);
const DURATION: Duration = Duration::from_secs(3600);

/// Sends `request` once. Returns the leader's version if it refuses `version` as outdated.
async fn send_copy<Request: ControlRequest>(
    cluster: &LogCluster,
    request: &Request,
    version: ChangeVersion,
) -> Option<ChangeVersion> {
    let mut connection = cluster.connect_to_replica(REPLICA).await;
    connection.sender.send(|output| request.encode_with_version(output, 1, Some(version)));
    match parse_reply::<Request::Response>(&connection.reader.read_frame().await.unwrap()) {
        Err(TransportError::Service(ServiceError::OutdatedVersion { current_version })) => {
            Some(current_version)
        }
        result => result.map(|_| None).unwrap(),
    }
}

/// Delivers a copy of `earlier` after another client's `later`, in that term and in the next.
async fn reorder_requests(
    cluster: &LogCluster,
    earlier: &impl ControlRequest,
    later: &impl ControlRequest,
) {
    let version = send_copy(cluster, earlier, ChangeVersion::default()).await.unwrap();
    cluster.connect().call_leader(later).await.unwrap();
    assert!(send_copy(cluster, earlier, version).await.is_some());
    cluster.kill_replica(REPLICA);
    cluster.start_all_replicas().await;
    cluster.client.get_saved_position().await.unwrap();
    assert!(send_copy(cluster, earlier, version).await.is_some());
}

#[tokio::test]
async fn delayed_copy_does_not_undo_a_later_request() {
    let cluster = LogCluster::start_with(1, |config| config.copies = 1).await;
    let (client, position) = (&cluster.client, Position(0));
    let lease = client.acquire_lease(position, DURATION).await.unwrap();
    let renewal = AcquireLease { lease: Some(lease), position, duration: DURATION, tag: Some(7) };
    reorder_requests(&cluster, &AcquireLease { tag: None, ..renewal }, &renewal).await;
    reorder_requests(&cluster, &ReleaseLease { lease }, &renewal).await;
    assert_eq!(client.call_leader(&ListLeases {}).await.unwrap()[0].tag, Some(7));

    let pause = TimedOverride { setting: Override::PauseScrub, duration: DURATION };
    reorder_requests(&cluster, &ChangeOverrides::Set(pause), &ChangeOverrides::Clear).await;
    assert_eq!(client.call_leader(&GetReplicaStatus {}).await.unwrap().overrides, []);

    let removal = LimitClient { name: "loader".to_owned(), limit: ClientLimit::default() };
    let limit = ClientLimit { read_pages_per_second: NonZeroU64::new(1), ..removal.limit };
    reorder_requests(&cluster, &LimitClient { limit, ..removal.clone() }, &removal).await;
    let entries = client.call_leader(&ListClients {}).await.unwrap();
    assert!(entries.iter().all(|entry| entry.name != removal.name), "{entries:?}");

    let addition = ChangeServers::Add((&cluster.get_config().page_servers[0]).into());
    reorder_requests(&cluster, &ChangeServers::Drain(ServerId(0)), &addition).await;
    assert!(!client.call_leader(&GetShardMap {}).await.unwrap().servers[0].is_draining);
}
