//! Tells the followers when the leader is unreachable, so that it can hand over to one of them. If
//! it does not, as for a single client, a writer changes its route.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::select_all;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::holders::{CancelOpenWriter, RenewWriter};
use surgepage_protocol::control::leader_health::{ReportWorkerPartition, ReportWriterPartition};
use surgepage_protocol::control::log::{
    AcquireLease, CloseWriter, GetReplicaStatus, GetSavedPosition, GetShardMapVersion, OpenWriter,
    ReleaseLease,
};
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_transport::Endpoint;
use tokio::time::{Instant, sleep, timeout};

use crate::channel::Channel;
use crate::leader_routes::{LeaderRoutes, PROBE_TIMEOUT};

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// A writer changes its route after this many consecutive reports. A handover comes sooner.
const REPORTS_PER_ROUTE: u32 = 4;

/// That count doubles whenever every route has failed, up to this many times: a slow link may be
/// common to all routes, and each change restarts the requests.
const MAX_DOUBLING_COUNT: usize = 4;

/// After this long without a report, the count is [`REPORTS_PER_ROUTE`] again.
const BACKOFF_RESET_TIME: Duration = Duration::from_secs(2);

/// Who waits for the leader. Only the waits that stop or throttle writes are reported.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Caller {
    Writer,
    /// It changes its route as a writer does, but reports nothing.
    Client,
    Worker,
    Other,
}

impl Caller {
    pub fn from_method(method: &str) -> Self {
        match method {
            OpenWriter::METHOD => Self::Writer,
            GetSavedPosition::METHOD
            | RenewWriter::METHOD
            | CloseWriter::METHOD
            | CancelOpenWriter::METHOD
            | AcquireLease::METHOD
            | ReleaseLease::METHOD => Self::Client,
            ReportProgress::METHOD => Self::Worker,
            _ => Self::Other,
        }
    }
}

/// The latest reports of one replica from writers.
#[derive(Clone)]
struct ReportRun {
    last_report_time: Instant,
    /// The consecutive reports on the current route.
    report_count: u32,
    route_change_count: usize,
}

impl ReportRun {
    fn new(now: Instant) -> Self {
        Self { last_report_time: now, report_count: 0, route_change_count: 0 }
    }

    /// Returns whether the route must change. Reports of concurrent calls count once.
    fn count_report(&mut self, route_count: usize, now: Instant) -> bool {
        let elapsed = now - self.last_report_time;
        if elapsed < REPORT_INTERVAL * 3 / 4 {
            return false;
        }
        if elapsed >= BACKOFF_RESET_TIME {
            self.route_change_count = 0;
        }
        self.last_report_time = now;
        self.report_count = if elapsed < 3 * REPORT_INTERVAL { self.report_count + 1 } else { 1 };
        let doubling_count = MAX_DOUBLING_COUNT.min(self.route_change_count / route_count);
        if self.report_count < REPORTS_PER_ROUTE << doubling_count {
            return false;
        }
        self.report_count = 0;
        self.route_change_count += 1;
        true
    }
}

pub(crate) struct PartitionDetector {
    replicas: Vec<Arc<Channel>>,
    /// In the order of `replicas`.
    pub routes: Vec<Arc<LeaderRoutes>>,
    /// In the order of `replicas`.
    report_runs: Mutex<Vec<ReportRun>>,
    client_id: u64,
    /// For each replica, the span of its latest unreported run of failed connections.
    failure_runs: Mutex<Vec<Range<Instant>>>,
}

impl PartitionDetector {
    pub fn new(replicas: Vec<Arc<Channel>>) -> Self {
        let failure_runs = Mutex::new(vec![Instant::now()..Instant::now(); replicas.len()]);
        let report_runs = Mutex::new(vec![ReportRun::new(Instant::now()); replicas.len()]);
        let routes = replicas.iter().map(|direct| LeaderRoutes::new(direct, &replicas)).collect();
        // 53 bits survive every JSON parser.
        Self { replicas, routes, report_runs, client_id: fastrand::u64(..1 << 53), failure_runs }
    }

    /// Reports the leader for as long as it answers no probe. Pushback and slow commits delay
    /// appends but not probes, so they cause no report. Neither does a queue on this host's own
    /// link: the reports start only once a later request on another channel has overtaken the probe.
    pub async fn watch_leader(&self, leader_index: usize, caller: Caller) -> Infallible {
        if caller == Caller::Other || self.replicas.len() == 1 {
            return std::future::pending().await;
        }
        loop {
            sleep(REPORT_INTERVAL).await;
            let channel = match caller {
                Caller::Writer | Caller::Client => self.routes[leader_index].get_channel(),
                _ => &self.replicas[leader_index],
            };
            let send_reports = async {
                sleep(PROBE_TIMEOUT).await;
                self.wait_for_other_reply(channel).await;
                loop {
                    self.send_report(leader_index, caller);
                    sleep(REPORT_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                _ = channel.call(&GetShardMapVersion {}) => {}
                never = send_reports => return never,
            }
        }
    }

    /// Returns once a replica has answered on a channel other than `silent_channel`.
    async fn wait_for_other_reply(&self, silent_channel: &Arc<Channel>) {
        let channels = self.replicas.iter().filter(|channel| !Arc::ptr_eq(channel, silent_channel));
        let calls = channels.map(|channel| {
            Box::pin(async move {
                while channel.call(&GetReplicaStatus {}).await.is_err() {
                    sleep(REPORT_INTERVAL).await;
                }
            })
        });
        select_all(calls).await;
    }

    /// Reports the leader if connections to it keep failing at once, as behind a firewall's reject.
    pub fn handle_connection_failure(&self, leader_index: usize, caller: Caller) {
        let now = Instant::now();
        let run = &mut self.failure_runs.lock().expect("no holder panics")[leader_index];
        *run = if now - run.end < REPORT_INTERVAL { run.start } else { now }..now;
        if now - run.start >= PROBE_TIMEOUT {
            run.start += REPORT_INTERVAL;
            self.send_report(leader_index, caller);
        }
    }

    fn count_writer_report(&self, leader_index: usize) {
        let run = &mut self.report_runs.lock().expect("no holder panics")[leader_index];
        if run.count_report(self.replicas.len(), Instant::now()) {
            self.routes[leader_index].switch_route();
        }
    }

    fn send_report(&self, leader_index: usize, caller: Caller) {
        match caller {
            Caller::Writer => self.count_writer_report(leader_index),
            Caller::Client => return self.count_writer_report(leader_index),
            Caller::Worker | Caller::Other => {}
        }
        // The probe was only lost, and a handover would restart every writer's upload.
        if self.routes[leader_index].has_advancing_upload() {
            return;
        }
        let endpoint = self.replicas[leader_index].target.endpoint;
        let (Endpoint::LogReplica(leader), client_id) = (endpoint, self.client_id) else { return };
        for replica in self.replicas.iter().filter(|replica| replica.target.endpoint != endpoint) {
            let replica = replica.clone();
            // The result is ignored: a replica of release 0.1.0 refuses both methods.
            tokio::spawn(timeout(PROBE_TIMEOUT, async move {
                match caller {
                    Caller::Writer => {
                        replica.call(&ReportWriterPartition { leader, client_id }).await
                    }
                    Caller::Worker => replica.call(&ReportWorkerPartition { leader }).await,
                    Caller::Client | Caller::Other => Ok(()),
                }
            }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns after how many reports the route changes. The first report comes after `delay`.
    fn count_reports_until_change(run: &mut ReportRun, delay: Duration) -> u32 {
        let start = run.last_report_time + delay;
        (1..1000).find(|count| run.count_report(3, start + REPORT_INTERVAL * (count - 1))).unwrap()
    }

    #[test]
    fn route_changes_back_off_only_after_every_route_has_failed() {
        let mut run = ReportRun::new(Instant::now());
        for expected_count in [4, 8, 16, 32, 64, 64] {
            let counts = [0; 3].map(|_| count_reports_until_change(&mut run, 3 * REPORT_INTERVAL));
            assert_eq!(counts, [expected_count; 3]);
        }
        assert_eq!(count_reports_until_change(&mut run, BACKOFF_RESET_TIME), 4);
    }
}
