//! Sets caps, collects the clients' reports, and divides each read cap among the clients under it.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_protocol::control::clients::{
    ClientCounters, ClientEntry, ClientLimit, LimitClient, ReadAllowance, ReportClient,
    validate_client_name,
};
use surgepage_protocol::control::statistics::{LatencyHistogram, READ_LATENCY_TARGET};
use surgepage_protocol::{ServerId, ServiceError};

use super::proposer::Proposer;
use super::slow_requests::SlowRequests;
use super::writer_shares::WriterShares;
use crate::annotations::{Annotation, Annotations};
use crate::entry::ControlCommand;

/// A sender is forgotten after this long without a report.
const REPORTER_TIMEOUT: Duration = Duration::from_secs(3);

/// The reports of further senders count only towards the totals.
const MAX_REPORTERS: usize = 8192;

/// How many names may have caps.
const MAX_LIMITS: usize = 1024;

#[derive(Default)]
struct Reporter {
    report: ReportClient,
    report_time: Duration,
    slow_reads: SlowRequests,
    slow_server: Option<ServerId>,
    /// The fraction of each of its read caps that the last division gave it, by the cap's name.
    read_shares: BTreeMap<String, f64>,
    /// The rate that the reply to its last report allowed.
    allowed_pages_per_second: Option<f64>,
}

impl Reporter {
    fn compute_rate(&self, count: u64) -> f64 {
        count as f64 * 1e6 / self.report.interval_micros.max(1) as f64
    }

    /// Returns the fraction of a cap of `cap_rate` that it asks for.
    fn compute_demand(&self, cap_rate: f64, annotations: &Annotations) -> f64 {
        let ReportClient { name, counters, is_read_limited, waiting_page_count, .. } = &self.report;
        // A first read counts as one second's demand.
        let rate = self.compute_rate(counters.pages_read) + *waiting_page_count as f64;
        let demand = (rate / cap_rate).max((*is_read_limited).into());
        // It cannot use more than its share of a cap that is already divided.
        iterate_read_caps(annotations, name)
            .filter_map(|(name, rate)| Some(rate * self.read_shares.get(name)? / cap_rate))
            .fold(demand, f64::min)
    }

    /// Returns whether it completed reads, but at under half of its allowed rate. Such a sender may
    /// have waited briefly, because a client saves little of its unused rate.
    fn is_light_reader(&self) -> bool {
        let pages_per_second = self.compute_rate(self.report.counters.pages_read);
        pages_per_second > 0.0
            && self.allowed_pages_per_second.is_some_and(|allowed| pages_per_second < allowed / 2.0)
    }
}

/// The senders whose reads miss the target at the 99th percentile.
pub(super) struct SlowReaders {
    pub slow_count: usize,
    pub reader_count: usize,
    /// The server that most of them name.
    pub server: Option<ServerId>,
}

#[derive(Default)]
pub(super) struct ClientReports {
    pub totals: ClientCounters,
    reporters: BTreeMap<u64, Reporter>,
}

/// Returns the highest limit with which `demands` sum to 1, if the largest of them grows to it.
fn compute_fair_share(mut demands: Vec<f64>) -> f64 {
    demands.sort_by(f64::total_cmp);
    let (mut free, mut count) = (1.0, demands.len());
    for demand in demands {
        if count > 1 && demand < free / count as f64 {
            (free, count) = (free - demand, count - 1);
        }
    }
    free / count as f64
}

/// Gives each of `demands` its fair part and an equal part of the rest, but at least an equal share.
///
/// The rest is divided, because all senders may raise their rates before they report again.
fn divide_cap(demands: Vec<f64>) -> impl Iterator<Item = f64> {
    let (fair_share, count) = (compute_fair_share(demands.clone()), demands.len() as f64);
    let used: f64 = demands.iter().map(|demand| demand.min(fair_share)).sum();
    let compute_share = move |demand: f64| demand.min(fair_share) + (1.0 - used) / count;
    demands.into_iter().map(move |demand| compute_share(demand).max(1.0 / count))
}

fn iterate_read_caps<'a>(
    annotations: &'a Annotations,
    name: &str,
) -> impl Iterator<Item = (&'a str, f64)> {
    let caps = annotations.iterate_caps(name, |limit| limit.read_pages_per_second);
    caps.map(|(cap_name, rate)| (cap_name, rate.get() as f64))
}

pub(super) fn propose_limit(
    LimitClient { name, mut limit }: LimitClient,
    proposer: &mut Proposer,
) -> Result<(), ServiceError> {
    validate_client_name(&name)?;
    let limits = &proposer.state.get_annotations().client_limits;
    match (limits.get(&name), limit == ClientLimit::default()) {
        (None, false) if limits.len() >= MAX_LIMITS => {
            return Err(ServiceError::invalid(format!("{MAX_LIMITS} names already have caps")));
        }
        (Some(old), false) => {
            limit.write_bytes_per_second =
                limit.write_bytes_per_second.or(old.write_bytes_per_second);
            limit.read_pages_per_second = limit.read_pages_per_second.or(old.read_pages_per_second);
        }
        _ => {}
    }
    proposer.propose_control(ControlCommand::Annotate(Annotation::ClientLimit(name, limit)));
    Ok(())
}

impl ClientReports {
    pub fn add_report(
        &mut self,
        now: Duration,
        report: ReportClient,
        annotations: &Annotations,
    ) -> Result<ReadAllowance, ServiceError> {
        validate_client_name(&report.name)?;
        self.totals.add_counters(&report.counters);
        let caps = Vec::from_iter(iterate_read_caps(annotations, &report.name));
        let reporter_id = report.reporter_id;
        if self.reporters.len() < MAX_REPORTERS || self.reporters.contains_key(&report.reporter_id)
        {
            let reporter = self.reporters.entry(report.reporter_id).or_default();
            reporter.slow_reads.add_second(&report.counters.read_latency, READ_LATENCY_TARGET);
            reporter.slow_server = report.slow_server.or(reporter.slow_server);
            (reporter.report, reporter.report_time) = (report, now);
            reporter.report.is_read_limited &= !reporter.is_light_reader();
            if caps.iter().any(|(name, _)| !reporter.read_shares.contains_key(*name)) {
                self.update_shares(now, annotations);
            }
        }
        let reporter = self.reporters.get_mut(&reporter_id);
        let compute_allowance = |(name, rate): (&str, f64)| {
            let share = reporter.as_ref().and_then(|reporter| reporter.read_shares.get(name));
            rate * share.copied().unwrap_or(1.0 / MAX_REPORTERS as f64)
        };
        let pages_per_second = caps.into_iter().map(compute_allowance).reduce(f64::min);
        if let Some(reporter) = reporter {
            reporter.allowed_pages_per_second = pages_per_second;
        }
        Ok(ReadAllowance { pages_per_second })
    }

    /// Forgets silent senders, and divides the read caps by the latest reports.
    pub fn update_shares(&mut self, now: Duration, annotations: &Annotations) {
        self.reporters.retain(|_, reporter| now < reporter.report_time + REPORTER_TIMEOUT);
        let mut reporters = Vec::from_iter(self.reporters.values_mut());
        let mut caps: BTreeMap<&str, (f64, Vec<usize>)> = BTreeMap::new();
        for (index, reporter) in reporters.iter_mut().enumerate() {
            reporter.read_shares.clear();
            for (name, rate) in iterate_read_caps(annotations, &reporter.report.name) {
                caps.entry(name).or_insert((rate, Vec::new())).1.push(index);
            }
        }
        // A name follows its prefixes, so the more specific caps are divided first.
        for (name, (rate, indexes)) in caps.into_iter().rev() {
            let demands =
                indexes.iter().map(|&index| reporters[index].compute_demand(rate, annotations));
            for (share, index) in divide_cap(demands.collect()).zip(indexes) {
                reporters[index].read_shares.insert(name.to_owned(), share);
            }
        }
    }

    pub fn count_slow_readers(&self) -> SlowReaders {
        let readers = self.reporters.values().filter(|reporter| !reporter.slow_reads.is_empty());
        let slow_readers = readers.clone().filter(|reporter| reporter.slow_reads.misses_target());
        let mut votes = BTreeMap::new();
        for server in slow_readers.clone().filter_map(|reporter| reporter.slow_server) {
            *votes.entry(server).or_insert(0) += 1;
        }
        SlowReaders {
            slow_count: slow_readers.count(),
            reader_count: readers.count(),
            server: votes.into_iter().max_by_key(|(_, count)| *count).map(|(server, _)| server),
        }
    }

    /// Lists the clients by their largest share of the log or of the reads.
    pub fn list_clients(
        &self,
        shares: &WriterShares,
        annotations: &Annotations,
    ) -> Vec<ClientEntry> {
        let mut clients: BTreeMap<&str, (ClientEntry, ClientCounters)> = BTreeMap::new();
        let (mut write_rate, mut read_rate) = (1.0, 1.0);
        for session in shares.iterate_sessions() {
            let (entry, _) = clients.entry(&session.client_name).or_default();
            entry.write_bytes_per_second += session.bytes_per_second;
            entry.is_bulk_writer |= session.is_bulk_writer;
            write_rate += session.bytes_per_second;
        }
        for reporter in self.reporters.values() {
            let ReportClient { name, counters, .. } = &reporter.report;
            let (entry, sum) = clients.entry(name).or_default();
            entry.read_pages_per_second += reporter.compute_rate(counters.pages_read);
            entry.failed_reads_per_second += reporter.compute_rate(counters.failed_reads);
            read_rate += reporter.compute_rate(counters.pages_read);
            sum.add_counters(counters);
        }
        for name in annotations.client_limits.keys() {
            clients.entry(name).or_default();
        }
        let finish_entry = |(name, (entry, counters)): (&str, (ClientEntry, ClientCounters))| {
            let find_rate =
                |select| annotations.iterate_caps(name, select).map(|(_, rate)| rate).min();
            let [read_p99_ms, commit_p99_ms] = [&counters.read_latency, &counters.commit_latency]
                .map(LatencyHistogram::estimate_p99_millis);
            let limit = ClientLimit {
                write_bytes_per_second: find_rate(|limit| limit.write_bytes_per_second),
                read_pages_per_second: find_rate(|limit| limit.read_pages_per_second),
            };
            ClientEntry { name: name.to_owned(), read_p99_ms, commit_p99_ms, limit, ..entry }
        };
        let mut entries: Vec<_> = clients.into_iter().map(finish_entry).collect();
        let compute_share = |entry: &ClientEntry| {
            (entry.write_bytes_per_second / write_rate).max(entry.read_pages_per_second / read_rate)
        };
        entries.sort_by(|left, right| compute_share(right).total_cmp(&compute_share(left)));
        entries
    }
}
