//! The requests that renew a lease.

use std::time::Duration;

use surgepage_client::{LeaseId, Position, ServiceError};
use surgepage_protocol::control::change_version::ChangeVersion;
use surgepage_protocol::control::log::AcquireLease;
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::{Epoch, Term};

use crate::{MockCluster, Request};

#[tokio::test]
async fn renewal_names_a_version_that_the_leader_stated_during_its_call() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.client.clone();
    for change_count in 0..2 {
        let current_version = ChangeVersion { epoch: Epoch(1), term: Term(1), change_count };
        let mut versions = Vec::new();
        let handle_request = |Request { frame, sender, .. }| {
            let version = frame.parse_json::<ControlCall>().unwrap().change_version.unwrap();
            versions.push(version);
            let reply = match version == current_version {
                true => Ok(LeaseId(1)),
                false => Err(ServiceError::OutdatedVersion { current_version }),
            };
            sender.send(|output| AcquireLease::encode_reply(output, frame.request_id, &reply));
        };
        let renewal = client.renew_lease(LeaseId(1), Position(0), Duration::from_secs(5));
        cluster.run_with(renewal, handle_request).await.unwrap();
        assert_eq!(versions, [ChangeVersion::default(), current_version]);
    }
}
