//! Tells the followers when the leader is unreachable, so that it can hand over to one of them.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::leader_health::{ReportWorkerPartition, ReportWriterPartition};
use surgepage_protocol::control::log::{GetShardMapVersion, OpenWriter};
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_transport::Endpoint;
use tokio::time::{Instant, sleep, timeout};

use crate::channel::Channel;

/// The leader counts as unreachable once probes have had no answer for this long.
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Who waits for the leader. Only the waits that stop or throttle writes are reported.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Caller {
    Writer,
    Worker,
    Other,
}

impl Caller {
    pub fn from_method(method: &str) -> Self {
        match method {
            OpenWriter::METHOD => Self::Writer,
            ReportProgress::METHOD => Self::Worker,
            _ => Self::Other,
        }
    }
}

pub(crate) struct PartitionDetector {
    replicas: Vec<Arc<Channel>>,
    client_id: u64,
    /// For each replica, the span of its latest unreported run of failed connections.
    failure_runs: Mutex<Vec<Range<Instant>>>,
}

impl PartitionDetector {
    pub fn new(replicas: Vec<Arc<Channel>>) -> Self {
        let failure_runs = Mutex::new(vec![Instant::now()..Instant::now(); replicas.len()]);
        // 53 bits survive every JSON parser.
        Self { replicas, client_id: fastrand::u64(..1 << 53), failure_runs }
    }

    /// Reports the leader for as long as it answers no probe. Pushback and slow commits delay
    /// appends but not probes, so they cause no report.
    pub async fn watch_leader(&self, leader_index: usize, caller: Caller) -> Infallible {
        if caller == Caller::Other || self.replicas.len() == 1 {
            return std::future::pending().await;
        }
        loop {
            sleep(REPORT_INTERVAL).await;
            let send_reports = async {
                sleep(PROBE_TIMEOUT).await;
                loop {
                    self.send_report(leader_index, caller);
                    sleep(REPORT_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                _ = self.replicas[leader_index].call(&GetShardMapVersion {}) => {}
                never = send_reports => return never,
            }
        }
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

    fn send_report(&self, leader_index: usize, caller: Caller) {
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
                    Caller::Other => Ok(()),
                }
            }));
        }
    }
}
