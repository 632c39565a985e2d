//! Tells the workers the state of each log replica, by which they choose their sources.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use surgepage_client::{Client, ClientError};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_worker::SourceClass;
use tokio::time::sleep;

use crate::ServerError;
use crate::server::Server;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A replica gets at most one status request in this time, from all servers together.
const POLL_SPACING: Duration = Duration::from_millis(10);

/// Returns only if a majority of the replicas has other fixed settings than this server.
pub(crate) async fn watch_log_replicas(server: Arc<Server>, client: Client) -> ServerError {
    let mismatched_ids = RefCell::new(BTreeSet::new());
    let client = client.with_timeout(Duration::from_secs(1));
    let watch_replica = async |id: ReplicaId| {
        let mut previous_class = SourceClass::Unreachable;
        loop {
            let status = client.call_replica(id, &GetReplicaStatus {}).await;
            if let Err(ClientError::Handshake { cause, .. }) = &status
                && matches!(cause, ServiceError::SettingsMismatch { .. })
            {
                mismatched_ids.borrow_mut().insert(id);
                if 2 * mismatched_ids.borrow().len() > server.config.log_replicas.len() {
                    return ServerError::Config(cause.to_string());
                }
            } else {
                mismatched_ids.borrow_mut().remove(&id);
            }
            let class =
                status.map_or(SourceClass::Unreachable, |status| SourceClass::from_status(&status));
            if std::mem::replace(&mut previous_class, class) != class {
                join_all(server.workers.iter().map(|worker| worker.set_replica_class(id, class)))
                    .await;
            }
            let server_count = server.config.page_servers.len() as u32;
            sleep(MIN_POLL_INTERVAL.max(POLL_SPACING * server_count)).await;
        }
    };
    let replicas = server.config.log_replicas.iter();
    select_all(replicas.map(|replica| Box::pin(watch_replica(replica.id)))).await.0
}
