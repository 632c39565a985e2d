//! Looks for another leader while the presumed one is silent.
//!
//! All waiting calls of a client share one task, so the polls do not grow with its writers.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use futures_util::future::select_all;
use surgepage_protocol::control::log::GetReplicaStatus;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::log_service::{LEADER_CHECK_INTERVAL, LogService};
use crate::partition_report::Caller;

/// The interval of the polls after a writer has begun to wait.
const EARLY_CHECK_INTERVAL: Duration = Duration::from_millis(15);

/// How long that interval applies. It spans the shortest election timeout.
const EARLY_CHECK_DURATION: Duration = Duration::from_millis(120);

/// The value is the end of the early checks. Only the task owns it, and each waiting call has a
/// receiver, so either side sees the other's end.
type Watcher = watch::Sender<Instant>;

/// The watchers by the index of the silent replica, and by who waits for it.
#[derive(Default)]
pub(crate) struct LeaderWatchers(Mutex<BTreeMap<(usize, Caller), Weak<Watcher>>>);

impl LogService {
    /// Returns once a replica other than the one at `silent_index` reports that it leads. That is
    /// the only sign of a leader that is paused or cut off.
    pub async fn wait_for_other_leader(self: &Arc<Self>, silent_index: usize, caller: Caller) {
        sleep(LEADER_CHECK_INTERVAL).await;
        // A watcher ends without a result with its runtime, or if its last receiver has just gone.
        while self.join_watcher(silent_index, caller).changed().await.is_err() {
            tokio::task::yield_now().await;
        }
    }

    /// Returns a receiver that is notified when another replica leads.
    fn join_watcher(
        self: &Arc<Self>,
        silent_index: usize,
        caller: Caller,
    ) -> watch::Receiver<Instant> {
        let mut watchers = self.leader_watchers.0.lock().expect("no holder panics");
        let entry = watchers.entry((silent_index, caller)).or_default();
        let early_check_end = Instant::now() + EARLY_CHECK_DURATION;
        if let Some(watcher) = entry.upgrade() {
            watcher.send_if_modified(|time| {
                *time = early_check_end;
                false
            });
            return watcher.subscribe();
        }
        let (watcher, receiver) = watch::channel(early_check_end);
        let (watcher, service) = (Arc::new(watcher), self.clone());
        *entry = Arc::downgrade(&watcher);
        tokio::spawn(async move {
            tokio::select! {
                () = watcher.closed() => {}
                () = service.poll_other_replicas(silent_index, caller, &watcher) => {
                    watcher.send_modify(|_| {})
                }
                _ = service.partition_detector.watch_leader(silent_index, caller) => {}
            }
        });
        receiver
    }

    /// Makes the first other replica that reports that it leads the presumed leader.
    async fn poll_other_replicas(&self, silent_index: usize, caller: Caller, watcher: &Watcher) {
        let poll_replica = async |index: usize| {
            if index == silent_index {
                return std::future::pending().await;
            }
            loop {
                let status = self.replicas[index].call(&GetReplicaStatus {}).await;
                if status.is_ok_and(|status| status.leader == Some(status.id)) {
                    return self.set_leader_index(index);
                }
                let is_early = caller == Caller::Writer && Instant::now() < *watcher.borrow();
                sleep(if is_early { EARLY_CHECK_INTERVAL } else { LEADER_CHECK_INTERVAL }).await;
            }
        };
        select_all((0..self.replicas.len()).map(|index| Box::pin(poll_replica(index)))).await;
    }
}
