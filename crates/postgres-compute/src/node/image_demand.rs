//! Tells the primary that a read node serves a stock consumer, which needs full-page images. The node
//! holds a second lease meanwhile, which the primary recognizes by its holder.

use std::time::Duration;

use surgepage_client::{Client, ClientError, LeaseId};
use surgepage_protocol::control::holders::{LeaseEntry, ListLeases, WithHolder};
use surgepage_protocol::control::log::AcquireLease;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::lease::describe_holder;

const HOLDER_PREFIX: &str = "full-page images for ";
const LEASE_DURATION: Duration = Duration::from_secs(30);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Exchanges the demand with other nodes until it is dropped.
pub struct DemandExchange {
    /// `None` on the primary, and then the exchange polls the leases.
    own_demand: watch::Sender<Option<bool>>,
    /// Whether a read node has a demand, if the last poll has succeeded.
    other_demand: watch::Receiver<Option<bool>>,
    _task: JoinSet<()>,
}

impl DemandExchange {
    pub fn spawn(client: Client) -> Self {
        let (own_demand, own_receiver) = watch::channel(Some(false));
        let (other_sender, other_demand) = watch::channel(None);
        let mut task = JoinSet::new();
        task.spawn(async move {
            publish_demand(&client, own_receiver).await;
            poll_demand(&client, other_sender).await
        });
        Self { own_demand, other_demand, _task: task }
    }

    /// Records whether this read node has a demand.
    pub fn report_demand(&self, has_demand: bool) {
        self.set_own_demand(Some(has_demand));
    }

    /// Returns, on the primary, whether a read node has a demand, unless that is unknown.
    pub fn get_demand(&self) -> Option<bool> {
        self.set_own_demand(None);
        *self.other_demand.borrow()
    }

    fn set_own_demand(&self, demand: Option<bool>) {
        self.own_demand.send_if_modified(|value| std::mem::replace(value, demand) != demand);
    }
}

/// Holds a lease while `demand` is true. Returns when the node has become the primary.
async fn publish_demand(client: &Client, mut demand: watch::Receiver<Option<bool>>) {
    let mut lease = None;
    loop {
        let has_demand = *demand.borrow_and_update();
        if has_demand == Some(true) {
            match renew_lease(client, lease).await {
                Ok(id) => lease = Some(id),
                Err(error) => {
                    tracing::warn!(%error, "cannot ask the primary for full-page images");
                    lease = lease.filter(|_| error.is_retryable());
                }
            }
        } else if let Some(id) = lease.take() {
            // Otherwise it expires.
            let _ = client.release_lease(id).await;
        }
        if has_demand.is_none() {
            return;
        }
        let _ = timeout(RENEWAL_INTERVAL, demand.changed()).await;
    }
}

async fn renew_lease(client: &Client, lease: Option<LeaseId>) -> Result<LeaseId, ClientError> {
    let position = client.get_saved_position().await?;
    let duration = LEASE_DURATION.min(client.get_config().max_lease_duration);
    let holder = describe_holder(HOLDER_PREFIX);
    let request = AcquireLease { lease, position, duration, tag: None };
    client.call_leader(&WithHolder { request, holder }).await
}

async fn poll_demand(client: &Client, demand: watch::Sender<Option<bool>>) {
    loop {
        let leases = client.call_leader(&ListLeases {}).await.ok();
        demand.send_replace(leases.map(|leases| leases.iter().any(is_demand)));
        sleep(POLL_INTERVAL).await;
    }
}

fn is_demand(lease: &LeaseEntry) -> bool {
    lease.holder.as_ref().is_some_and(|holder| holder.starts_with(HOLDER_PREFIX))
}
