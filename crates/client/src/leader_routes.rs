//! The routes by which a writer reaches one replica as the leader: directly, or through a follower.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use surgepage_protocol::control::log::GetShardMapVersion;
use surgepage_transport::Endpoint;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::channel::{Channel, Target};

/// A route counts as broken once a probe has had no answer for this long.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_millis(200);

/// A writer changes its route after this many consecutive reports. A handover comes sooner.
const REPORTS_PER_ROUTE: u32 = 4;

/// If every route fails, the leader may only be far away. So each round doubles that count, up to
/// this many times.
const MAX_BACKOFF_EXPONENT: u32 = 5;

/// The direct route is used again after this many consecutive answers, at this interval.
const RECOVERY_PROBE_COUNT: u32 = 5;
const RECOVERY_PROBE_INTERVAL: Duration = Duration::from_millis(400);

/// How long one observation of an advancing upload holds. A writer checks every 100 ms.
const UPLOAD_PROGRESS_LIFETIME: Duration = Duration::from_millis(150);

pub(crate) struct LeaderRoutes {
    /// The direct route comes first.
    channels: Vec<Arc<Channel>>,
    current_index: watch::Sender<usize>,
    /// The route changes since a probe was last answered within [`PROBE_TIMEOUT`].
    change_count: AtomicU32,
    /// When a writer last saw its upload advance on one of the routes.
    upload_progress_time: Mutex<Option<Instant>>,
}

impl LeaderRoutes {
    pub fn new(direct: &Arc<Channel>, replicas: &[Arc<Channel>]) -> Arc<Self> {
        let Endpoint::LogReplica(leader) = direct.target.endpoint else {
            unreachable!("{} is no log replica", direct.target.endpoint)
        };
        let followers = replicas.iter().filter(|replica| !Arc::ptr_eq(replica, direct));
        let forwarded = followers.map(|follower| {
            Channel::new(Target { forwards_to: Some(leader), ..follower.target.clone() })
        });
        let channels = [direct.clone()].into_iter().chain(forwarded).collect();
        Arc::new(Self {
            channels,
            current_index: watch::Sender::new(0),
            change_count: AtomicU32::new(0),
            upload_progress_time: Mutex::new(None),
        })
    }

    pub fn get_channel(&self) -> &Arc<Channel> {
        &self.channels[*self.current_index.borrow()]
    }

    /// Returns once `channel` is not the current route.
    pub async fn wait_for_change(&self, channel: &Arc<Channel>) {
        let is_other = |index: &usize| !Arc::ptr_eq(&self.channels[*index], channel);
        let _ = self.current_index.subscribe().wait_for(is_other).await;
    }

    pub fn record_upload_progress(&self) {
        *self.upload_progress_time.lock().expect("no holder panics") = Some(Instant::now());
    }

    pub fn has_advancing_upload(&self) -> bool {
        let progress_time = *self.upload_progress_time.lock().expect("no holder panics");
        progress_time.is_some_and(|time| time.elapsed() < UPLOAD_PROGRESS_LIFETIME)
    }

    /// Returns after how many consecutive reports the route changes.
    pub fn get_max_report_count(&self) -> u32 {
        let round_count = self.change_count.load(Relaxed) / self.channels.len() as u32;
        REPORTS_PER_ROUTE << round_count.min(MAX_BACKOFF_EXPONENT)
    }

    pub fn record_prompt_reply(&self) {
        self.change_count.store(0, Relaxed);
    }

    pub fn switch_route(self: &Arc<Self>) {
        self.change_count.fetch_add(1, Relaxed);
        self.current_index.send_modify(|index| {
            *index = (*index + 1) % self.channels.len();
            if *index == 1 {
                tokio::spawn(restore_direct_route(Arc::downgrade(self)));
            }
        });
    }
}

async fn restore_direct_route(routes: Weak<LeaderRoutes>) {
    let mut answer_count = 0;
    loop {
        sleep(RECOVERY_PROBE_INTERVAL).await;
        let Some(routes) = routes.upgrade().filter(|routes| *routes.current_index.borrow() > 0)
        else {
            return;
        };
        let reply = timeout(PROBE_TIMEOUT, routes.channels[0].call(&GetShardMapVersion {})).await;
        answer_count = if matches!(reply, Ok(Ok(_))) { answer_count + 1 } else { 0 };
        if answer_count == RECOVERY_PROBE_COUNT {
            routes.record_prompt_reply();
            routes.current_index.send_replace(0);
            return;
        }
    }
}
