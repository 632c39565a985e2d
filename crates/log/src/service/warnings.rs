//! Every way in which a leader sees the cluster being slow, as a named warning.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::byte_size::format_bytes;
use surgepage_protocol::control::clients::ClientEntry;
use surgepage_protocol::control::log::LeaderStatistics;
use surgepage_protocol::control::problem::Warning;
use surgepage_protocol::control::statistics::{
    COMMIT_LATENCY_TARGET, LatencyHistogram, READ_LATENCY_TARGET,
};
use surgepage_protocol::{NodeId, ServerId};

use super::LeaderService;
use super::clients::SlowReaders;
use super::slow_requests::SlowRequests;
use crate::consensus::Consensus;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// A server's lag is measured up to this many samples.
const MAX_SAMPLES: usize = 3600;

/// A commit that takes this long is reported by itself.
const MIN_COMMIT_DELAY: Duration = Duration::from_millis(100);

/// A server is behind if it lacks log that was saved this long before its report.
const MIN_LAG: Duration = Duration::from_secs(1);

/// An older report is that of a silent worker, whose lag grows.
const MAX_REPORT_AGE: Duration = Duration::from_secs(3);

/// How many servers or clients one warning names.
const MAX_NAMES: usize = 8;

/// What is computed once in each [`SAMPLE_INTERVAL`].
#[derive(Default)]
pub(super) struct SampledWarnings {
    saved_samples: VecDeque<(Duration, Position)>,
    sampled_commits: LatencyHistogram,
    slow_commits: SlowRequests,
    seconds_behind: BTreeMap<ServerId, u64>,
    warnings: Vec<Warning>,
}

fn join_causes(kind: &'static str, causes: impl Iterator<Item = String>) -> Option<Warning> {
    let cause = Vec::from_iter(causes.take(MAX_NAMES)).join(", ");
    (!cause.is_empty()).then(|| Warning::new(kind, cause))
}

impl LeaderService {
    pub fn list_warnings(&self, consensus: &Consensus) -> Vec<Warning> {
        let mut warnings = self.sampled.warnings.clone();
        let pushback = self.admission.limiter.get_status();
        warnings.extend(pushback.map(|status| Warning::new("pushback", status)));
        if let Some((index, seal_time)) = self.proposer.commit_latency.find_oldest_entry()
            && consensus.get_time() >= seal_time + MIN_COMMIT_DELAY
        {
            let is_synced = consensus.log.get_durable_index() >= index;
            let cause = format!(
                "an entry has waited {} ms for {}",
                (consensus.get_time() - seal_time).as_millis(),
                if is_synced { "the followers" } else { "the leader's disk and for a follower" }
            );
            warnings.push(Warning::new("commit_delayed", cause));
        }
        warnings
    }

    pub fn get_statistics(&self) -> LeaderStatistics {
        LeaderStatistics {
            commit_latency: self.proposer.commit_latency.histogram,
            clients: self.clients.totals,
            seconds_behind: self.sampled.seconds_behind.clone(),
        }
    }

    pub(super) fn list_clients(&self) -> Vec<ClientEntry> {
        self.clients.list_clients(&self.admission.shares, self.proposer.state.get_annotations())
    }

    pub(super) fn sample_warnings(&mut self, now: Duration, saved: Position) {
        let samples = &mut self.sampled.saved_samples;
        if samples.back().is_some_and(|(time, _)| now < *time + SAMPLE_INTERVAL) {
            return;
        }
        samples.drain(..samples.len().saturating_sub(MAX_SAMPLES));
        samples.push_back((now, saved));
        self.clients.update_shares(now, self.proposer.state.get_annotations());
        let clients = self.list_clients();
        let bulk_writers = clients.iter().filter(|client| client.is_bulk_writer).map(|client| {
            let rate = format_bytes(client.write_bytes_per_second as u64);
            format!("client {} writes {rate}/s", client.name)
        });
        let failing_readers = clients.iter().filter(|client| client.failed_reads_per_second > 0.0);
        let failures = failing_readers.map(|client| {
            let (name, rate) = (&client.name, client.failed_reads_per_second.ceil());
            format!("{rate} reads/s of client {name} time out")
        });
        let warnings = [
            self.sample_commits(),
            self.sample_server_lag(now),
            self.find_slow_reads(),
            join_causes("bulk_writer", bulk_writers),
            join_causes("reads_failing", failures),
        ];
        self.sampled.warnings = warnings.into_iter().flatten().collect();
    }

    fn sample_commits(&mut self) -> Option<Warning> {
        let (total, mut latency) = (self.proposer.commit_latency.histogram, Default::default());
        let earlier = std::mem::replace(&mut self.sampled.sampled_commits, total);
        LatencyHistogram::add_difference(&mut latency, &total, &earlier);
        self.sampled.slow_commits.add_second(&latency, COMMIT_LATENCY_TARGET);
        self.sampled.slow_commits.misses_target().then(|| {
            let cause = format!(
                "over 1% of entries wait {COMMIT_LATENCY_TARGET:?} for the log's disks or network"
            );
            Warning::new("slow_commits", cause)
        })
    }

    /// One client's deep pipeline or bad link is not the cluster's latency.
    fn find_slow_reads(&self) -> Option<Warning> {
        let SlowReaders { slow_count, reader_count, server } = self.clients.count_slow_readers();
        (2 * slow_count > reader_count).then(|| {
            let suffix = server.map(|id| format!(", most often at {}", NodeId::PageServer(id)));
            let cause = format!(
                "{slow_count} of {reader_count} readers see a p99 above {READ_LATENCY_TARGET:?}{}",
                suffix.unwrap_or_default()
            );
            Warning::new("slow_reads", cause)
        })
    }

    fn sample_server_lag(&mut self, now: Duration) -> Option<Warning> {
        let SampledWarnings { saved_samples, seconds_behind, .. } = &mut self.sampled;
        seconds_behind.clear();
        for (time, report) in self.reports.latest.values().filter(|(_, report)| report.is_serving) {
            let index = saved_samples.partition_point(|(_, saved)| *saved <= report.received);
            let end_time = if now - *time > MAX_REPORT_AGE { now } else { *time };
            let lag = saved_samples.get(index).map(|(time, _)| end_time.saturating_sub(*time));
            if let Some(lag) = lag.filter(|lag| *lag >= MIN_LAG) {
                let seconds = seconds_behind.entry(report.worker.server).or_default();
                *seconds = lag.as_secs().max(*seconds);
            }
        }
        let causes = (seconds_behind.iter())
            .map(|(id, seconds)| format!("{} is {seconds} s behind", NodeId::PageServer(*id)));
        join_causes("server_behind", causes)
    }
}
