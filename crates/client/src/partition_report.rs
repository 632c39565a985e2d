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

use crate::activity::generate_id;
use crate::channel::Channel;
use crate::leader_routes::{LeaderRoutes, PROBE_TIMEOUT};

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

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

pub(crate) struct PartitionDetector {
    replicas: Vec<Arc<Channel>>,
    /// In the order of `replicas`.
    pub routes: Vec<Arc<LeaderRoutes>>,
    /// For each replica, the time and the count of its latest consecutive reports from writers.
    report_runs: Mutex<Vec<(Instant, u32)>>,
    client_id: u64,
    /// For each replica, the span of its latest unreported run of failed connections.
    failure_runs: Mutex<Vec<Range<Instant>>>,
}

impl PartitionDetector {
    pub fn new(replicas: Vec<Arc<Channel>>) -> Self {
        let failure_runs = Mutex::new(vec![Instant::now()..Instant::now(); replicas.len()]);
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
            let start_time = Instant::now();
            tokio::select! {
                biased;
                reply = channel.call(&GetShardMapVersion {}) => {
                    if reply.is_ok() && start_time.elapsed() < PROBE_TIMEOUT {
                        self.routes[leader_index].record_prompt_reply();
                    }
                }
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
