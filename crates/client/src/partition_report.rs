//! Tells the followers when the leader is unreachable, so that it can hand over to one of them. If
//! it does not, as for a single client, a writer changes its route.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::select_all;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::failover::{
    GetLastFence, ListNodes, NodeReport, ReadNodeReport, Switchover,
};
use surgepage_protocol::control::holders::{CancelOpenWriter, RenewWriter};
use surgepage_protocol::control::leader_health::{ReportWorkerPartition, ReportWriterPartition};
use surgepage_protocol::control::log::{
    AcquireLease, CloseWriter, GetMinimumLeaseTag, GetReplicaStatus, GetSavedPosition,
    GetShardMapVersion, OpenWriter, ReleaseLease,
};
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_transport::Endpoint;
use tokio::time::{Instant, sleep, timeout};

use crate::activity::generate_id;
use crate::channel::Channel;
use crate::leader_routes::{LeaderRoutes, PROBE_TIMEOUT};

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Who waits for the leader. Only the waits that stop or throttle writes are reported.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Caller {
    Writer,
    /// It changes its route as a writer does, but reports nothing.
    Client,
    Worker,
    Other,
}

impl Caller {
    fn changes_route(self) -> bool {
        matches!(self, Self::Writer | Self::Client)
    }

    pub fn from_method(method: &str) -> Self {
        match method {
            OpenWriter::METHOD => Self::Writer,
            GetSavedPosition::METHOD
            | RenewWriter::METHOD
            | CloseWriter::METHOD
            | CancelOpenWriter::METHOD
            | NodeReport::METHOD
            | ReadNodeReport::METHOD
            | GetLastFence::METHOD
            | ListNodes::METHOD
            | Switchover::METHOD
            | GetMinimumLeaseTag::METHOD
            | AcquireLease::METHOD
            | ReleaseLease::METHOD => Self::Client,
            ReportProgress::METHOD => Self::Worker,
            _ => Self::Other,
        }
    }
}

pub(crate) struct PartitionDetector {
    replicas: Vec<Arc<Channel>>,
    /// In the order of `replicas`.
    pub routes: Vec<Arc<LeaderRoutes>>,
    /// For each replica, the time and the count of its latest consecutive reports from writers.
    report_runs: Mutex<Vec<(Instant, u32)>>,
    client_id: u64,
    /// For each replica, the failed connections since its last reply.
    failure_runs: Mutex<Vec<Option<FailureRun>>>,
}

/// Consecutive failed connections on one route. A caller tries the other replicas between two of them,
/// so they can be any time apart.
#[derive(Clone, Copy)]
struct FailureRun {
    start_time: Instant,
    next_report_time: Instant,
}

impl PartitionDetector {
    pub fn new(replicas: Vec<Arc<Channel>>) -> Self {
        let failure_runs = Mutex::new(vec![None; replicas.len()]);
        let report_runs = Mutex::new(vec![(Instant::now(), 0); replicas.len()]);
        let routes = replicas.iter().map(|direct| LeaderRoutes::new(direct, &replicas)).collect();
        Self { replicas, routes, report_runs, client_id: generate_id(), failure_runs }
    }

    /// Reports the leader for as long as it answers no probe. Pushback and slow commits delay
    /// appends but not probes, so they cause no report. Neither does a queue on this host's own
    /// link: the reports start only once a later request on another channel has overtaken the probe.
    pub async fn watch_leader(&self, leader_index: usize, caller: Caller) -> Infallible {
        if caller == Caller::Other || self.replicas.len() == 1 {
            return std::future::pending().await;
        }
        let routes = &self.routes[leader_index];
        loop {
            let channel = match caller.changes_route() {
                true => routes.get_channel(),
                false => &self.replicas[leader_index],
            };
            let send_reports = async {
                sleep(PROBE_TIMEOUT).await;
                self.wait_for_other_reply(channel).await;
                loop {
                    if caller.changes_route() {
                        self.count_writer_report(leader_index);
                    }
                    self.send_report(leader_index, caller);
                    sleep(REPORT_INTERVAL).await;
                }
            };
            let start_time = Instant::now();
            tokio::select! {
                biased;
                reply = channel.call(&GetShardMapVersion {}) => {
                    if reply.is_ok() && start_time.elapsed() < PROBE_TIMEOUT {
                        routes.record_prompt_reply();
                    }
                }
                () = routes.wait_for_change(channel), if caller.changes_route() => {}
                never = send_reports => return never,
            }
            sleep(REPORT_INTERVAL).await;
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

    /// Reports the leader if connections to it keep failing at once, as behind a firewall's reject,
    /// and then changes the route.
    pub fn handle_connection_failure(&self, leader_index: usize, caller: Caller) {
        let (now, routes) = (Instant::now(), &self.routes[leader_index]);
        let new_run = FailureRun { start_time: now, next_report_time: now + PROBE_TIMEOUT };
        let mut runs = self.failure_runs.lock().expect("no holder panics");
        let run = runs[leader_index].get_or_insert(new_run);
        if now < run.next_report_time {
            return;
        }
        run.next_report_time = now + REPORT_INTERVAL;
        self.send_report(leader_index, caller);
        // The leader first has time for a handover, which cannot mend the route through a follower.
        let is_direct = Arc::ptr_eq(routes.get_channel(), &self.replicas[leader_index]);
        let report_count = if is_direct { routes.get_max_report_count() - 1 } else { 0 };
        if caller.changes_route()
            && now - run.start_time >= PROBE_TIMEOUT + REPORT_INTERVAL * report_count
        {
            *run = new_run;
            routes.switch_route();
        }
    }

    /// Records that the current route to a replica has given a reply.
    pub fn handle_reply(&self, replica_index: usize) {
        self.failure_runs.lock().expect("no holder panics")[replica_index] = None;
    }

    /// Reports of concurrent calls count once.
    fn count_writer_report(&self, leader_index: usize) {
        let (time, count) = &mut self.report_runs.lock().expect("no holder panics")[leader_index];
        let elapsed = time.elapsed();
        if elapsed < REPORT_INTERVAL * 3 / 4 {
            return;
        }
        (*time, *count) =
            (Instant::now(), if elapsed < 3 * REPORT_INTERVAL { *count + 1 } else { 1 });
        if *count >= self.routes[leader_index].get_max_report_count() {
            *count = 0;
            self.routes[leader_index].switch_route();
        }
    }

    fn send_report(&self, leader_index: usize, caller: Caller) {
        if matches!(caller, Caller::Client | Caller::Other) {
            return;
        }
        // The probe was only lost, and a handover would restart every writer's upload.
        if self.routes[leader_index].has_advancing_upload() {
            return;
        }
        let endpoint = self.replicas[leader_index].target.endpoint;
        let (Endpoint::LogReplica(leader), client_id) = (endpoint, self.client_id) else { return };
        for replica in self.replicas.iter().filter(|replica| replica.target.endpoint != endpoint) {
            let replica = replica.clone();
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
