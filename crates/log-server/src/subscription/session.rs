//! The subscriptions of one connection, and the requests that change them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use surgepage_log::fanout::Subscriber;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::control::multiplexing::{
    AcknowledgeFrames, MAX_SUBSCRIPTIONS_PER_CONNECTION,
};
use surgepage_protocol::lineage::Origin;
use surgepage_transport::{BacklogLimit, FrameSender};

use super::Subscriptions;
use super::partitions::join_partitions;
use super::target::{SubscriberConnection, SubscriptionControl, Target};
use crate::LogHandle;

/// Ends a subscription when it is dropped.
struct SubscriptionGuard {
    handle: LogHandle,
    connection: Arc<SubscriberConnection>,
    control: Arc<SubscriptionControl>,
}

impl Drop for SubscriptionGuard {
    fn drop(&mut self) {
        self.control.is_cancelled.store(true, Relaxed);
        self.connection.flush_frames();
        self.handle.0.gauges.subscriber_count.fetch_sub(1, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct SubscriptionSession {
    /// Created by the first subscription.
    connection: Option<Arc<SubscriberConnection>>,
    /// By request id.
    guards: HashMap<u64, SubscriptionGuard>,
    is_multiplexed: bool,
    /// See [`Target::backlog_limit`].
    pub backlog_limit: Option<Arc<BacklogLimit>>,
    /// Whether the peer's release precedes 0.3.0.
    pub is_outdated: bool,
}

impl SubscriptionSession {
    pub fn enable_multiplexing(&mut self) {
        self.is_multiplexed = true;
    }

    pub fn is_subscribed_client(&self) -> bool {
        self.backlog_limit.is_some() && !self.guards.is_empty()
    }

    /// Ends the subscription of `request_id`, or any subscription without multiplexing.
    pub fn end_subscription(&mut self, request_id: u64) {
        if self.is_multiplexed {
            self.guards.remove(&request_id);
        } else {
            self.guards.clear();
        }
    }

    pub fn acknowledge_frames(&self, request: AcknowledgeFrames) {
        if let Some(guard) = self.guards.get(&request.subscription_id) {
            guard.control.acknowledged_bytes.fetch_max(request.byte_count, Relaxed);
        }
    }

    /// Sends the successful reply to the request, and starts its frames.
    pub async fn start_subscription(
        &mut self,
        subscriptions: &Subscriptions,
        sender: &FrameSender,
        request_id: u64,
        Subscribe { start, shards, origin, accepts_partial_frames, page_ids_only }: Subscribe,
    ) -> Result<(), ServiceError> {
        let handle = subscriptions.handle.clone();
        let shard_count = handle.get_config().shard_count;
        let last_shard = shards.as_ref().and_then(|shards| shards.0.last());
        if let Some(shard) = last_shard.filter(|shard| shard.0 >= shard_count) {
            let reason = format!("shard {} is not below shard_count {shard_count}", shard.0);
            return Err(ServiceError::Invalid { reason });
        } else if page_ids_only && shards.is_some() {
            return Err(ServiceError::invalid("page_ids_only needs shards to be null"));
        } else if self.guards.len() == MAX_SUBSCRIPTIONS_PER_CONNECTION {
            return Err(ServiceError::invalid(format!(
                "a connection has at most {MAX_SUBSCRIPTIONS_PER_CONNECTION} subscriptions"
            )));
        }
        // A worker's origin is that of records that it holds, so it must match exactly.
        let is_worker = shards.is_some() && (self.is_multiplexed || self.backlog_limit.is_none());
        let lineage = handle.inspect_replica(|replica| {
            let origin =
                origin.filter(|origin| is_worker || !replica.is_earlier_origin(*origin, start));
            replica.check_subscription(origin, start)
        })?;
        let connection = match &self.connection {
            Some(connection) => connection,
            None => {
                let connection = subscriptions.partitions.add_connection(&handle, sender.clone());
                self.connection.insert(connection.map_err(ServiceError::unavailable)?.into())
            }
        };
        if self.backlog_limit.is_some() {
            sender.count_queued_output();
        }
        handle.0.gauges.subscriber_count.fetch_add(1, Relaxed);
        let guard =
            SubscriptionGuard { handle, connection: connection.clone(), control: Arc::default() };
        let Origin { epoch, term } = lineage.get_newest_origin().unwrap_or_default();
        let target = Target {
            handle: subscriptions.handle.clone(),
            connection: connection.clone(),
            control: guard.control.clone(),
            request_id,
            epoch,
            term: term.0.into(),
            sent_bytes: self.is_multiplexed.then_some(0),
            has_advanced: false,
            is_paused: false,
            is_live: false,
            needs_images: self.is_outdated && shards.is_none(),
            backlog_limit: self.backlog_limit.clone(),
            deferred_bytes: 0,
            deferral_time: None,
        };
        self.guards.insert(request_id, guard);
        sender.send(|output| Subscribe::encode_reply(output, request_id, &Ok(lineage)));
        let mut subscriber = match page_ids_only {
            true => Subscriber::for_page_ids(target, start),
            false => Subscriber::new(target, start, shards),
        };
        subscriber.accepts_partial_frames = accepts_partial_frames;
        join_partitions(vec![subscriber]).await;
        Ok(())
    }
}
