//! Sends a client's activity to the log leader, whose reply carries the client's read cap.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use surgepage_protocol::ServerId;
use surgepage_protocol::control::clients::{CLIENT_REPORT_INTERVAL, ClientCounters, ReportClient};
use tokio::time::{Instant, sleep, timeout};

use crate::client::SharedState;

/// Without a leader, a client's first read waits this long for its cap, and then has none.
const FIRST_ALLOWANCE_TIMEOUT: Duration = Duration::from_secs(1);

const FIRST_REPORT_DELAY: Duration = Duration::from_millis(100);

/// Reports for as long as the client exists. An idle client sends nothing.
pub(crate) async fn send_reports(state: Weak<SharedState>) {
    let (mut counters, mut start_time) = (ClientCounters::default(), Instant::now());
    let mut delay = FIRST_REPORT_DELAY;
    loop {
        sleep(std::mem::replace(&mut delay, CLIENT_REPORT_INTERVAL)).await;
        let Some(shared) = state.upgrade() else { return };
        counters.add_counters(&shared.counters.take_counters());
        let (now, log_service) = (Instant::now(), shared.log_service.clone());
        let is_read_limited = shared.read_pacer.has_delayed_read.swap(false, Relaxed);
        if counters != ClientCounters::default() || is_read_limited {
            let report = ReportClient {
                name: shared.name.clone(),
                reporter_id: shared.reporter_id,
                interval_micros: (now - start_time).as_micros() as u64,
                counters,
                is_read_limited,
                waiting_page_count: 0,
                slow_server: shared.take_slow_server(),
            };
            drop(shared);
            match log_service.call_leader(&report, CLIENT_REPORT_INTERVAL).await {
                Ok(allowance) => {
                    let Some(shared) = state.upgrade() else { return };
                    shared.read_pacer.set_allowance(allowance);
                }
                // The next report includes this one.
                Err(error) if error.is_retryable() => continue,
                Err(error) => tracing::debug!(%error, "the leader refused a client's report"),
            }
        }
        (counters, start_time) = (ClientCounters::default(), now);
    }
}

impl SharedState {
    /// Fetches the client's read cap before its first read, which has `page_count` pages.
    pub(crate) async fn fetch_first_allowance(&self, page_count: usize, max_wait: Duration) {
        let call = self.read_pacer.first_allowance.get_or_init(|| async {
            let (name, reporter_id) = (self.name.clone(), self.reporter_id);
            let report = ReportClient {
                name,
                reporter_id,
                waiting_page_count: page_count as u64,
                ..ReportClient::default()
            };
            if let Ok(allowance) = self
                .log_service
                .call_leader(&report, FIRST_ALLOWANCE_TIMEOUT.min(max_wait / 2))
                .await
            {
                self.read_pacer.set_allowance(allowance);
            }
        });
        let _ = timeout(max_wait, call).await;
    }

    /// Returns the server that was asked first for most of the slow reads since the last call.
    fn take_slow_server(&self) -> Option<ServerId> {
        let mut counts = BTreeMap::new();
        for worker in self.router.get_cached_routes()?.workers.values() {
            let count = worker.health.take_slow_read_count();
            if count > 0 {
                *counts.entry(worker.id.server).or_insert(0) += count;
            }
        }
        counts.into_iter().max_by_key(|(_, count)| *count).map(|(server, _)| server)
    }
}
