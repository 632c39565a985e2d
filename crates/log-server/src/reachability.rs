//! The leader's check that each page server answers at its address in the shard map. A server's
//! reports arrive on its own connections, so they do not show that clients can reach it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use surgepage_protocol::shard::ServerEntry;
use surgepage_protocol::{ServerId, WorkerId};
use surgepage_transport::{Connector, Endpoint};
use tokio::task::JoinSet;

const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The mean time between two repeated probes, in a large cluster.
const PROBE_SPACING: Duration = Duration::from_millis(20);

const MAX_CONCURRENT_PROBES: usize = 64;

/// A server is unreachable after this many consecutive failures.
const MAX_FAILURE_COUNT: u32 = 3;

#[derive(Default)]
struct ProbeState {
    address: String,
    start_time: Option<Instant>,
    is_running: bool,
    /// The outcome of the last probe.
    result: Option<Result<(), String>>,
    failure_count: u32,
    /// The end of the last failed probe, until a later report shows that the server was running.
    failure_time: Option<Instant>,
    /// How many of the failures such a report has followed.
    running_failure_count: u32,
}

impl ProbeState {
    fn record_result(&mut self, now: Instant, result: Result<(), String>) {
        if result.is_ok() {
            (self.failure_count, self.running_failure_count, self.failure_time) = (0, 0, None);
        } else {
            (self.failure_count, self.failure_time) = (self.failure_count + 1, Some(now));
        }
        (self.result, self.is_running) = (Some(result), false);
    }

    fn record_report(&mut self, report_time: Instant) {
        if self.failure_time.take_if(|time| *time < report_time).is_some() {
            self.running_failure_count += 1;
        }
    }
}

#[derive(Default)]
pub(crate) struct AddressProber {
    states: BTreeMap<ServerId, ProbeState>,
    probes: JoinSet<(ServerId, Instant, Result<(), String>)>,
}

impl AddressProber {
    /// Collects finished probes and starts the due ones of `servers`. It forgets other servers.
    ///
    /// A probe is a handshake, which resolves the name and checks the cluster id and the node's id.
    pub fn probe_servers(&mut self, connector: &Connector, servers: &[&ServerEntry]) {
        while let Some(Ok((id, start_time, result))) = self.probes.try_join_next() {
            if let Some(state) = self.states.get_mut(&id)
                && state.start_time == Some(start_time)
            {
                state.record_result(Instant::now(), result);
            }
        }
        let (now, mut previous_states) = (Instant::now(), std::mem::take(&mut self.states));
        for &ServerEntry { id, address, .. } in servers {
            let mut state = (previous_states.remove(id).filter(|state| state.address == *address))
                .unwrap_or_else(|| ProbeState { address: address.clone(), ..Default::default() });
            let spaced_count = if state.failure_count == 0 { servers.len() as u32 } else { 0 };
            let interval = MIN_PROBE_INTERVAL.max(PROBE_SPACING * spaced_count);
            if !state.is_running
                && state.start_time.is_none_or(|time| now - time >= interval)
                && self.probes.len() < MAX_CONCURRENT_PROBES
            {
                (state.start_time, state.is_running) = (Some(now), true);
                let (connector, address, server) = (connector.clone(), address.clone(), *id);
                self.probes.spawn(async move {
                    let endpoint = Endpoint::Worker(WorkerId { server, index: 0 });
                    let result = connector.connect(&address, endpoint).await;
                    (server, now, result.map(drop).map_err(|error| error.to_string()))
                });
            }
            self.states.insert(*id, state);
        }
    }

    /// Records the arrival time of the latest report of the server `id`.
    pub fn record_report(&mut self, id: ServerId, report_time: Instant) {
        self.states.entry(id).and_modify(|state| state.record_report(report_time));
    }

    /// Lists the servers that kept reporting while their probes failed, unlike one that has stopped
    /// or restarted.
    pub fn list_misaddressed_servers(&self) -> impl Iterator<Item = ServerId> {
        let states = self.states.iter();
        states
            .filter(|(_, state)| state.running_failure_count >= MAX_FAILURE_COUNT)
            .map(|(id, _)| *id)
    }

    /// Returns whether the last probe of the server `id` succeeded.
    pub fn is_reachable(&self, id: ServerId) -> bool {
        self.states.get(&id).is_some_and(|state| state.result == Some(Ok(())))
    }

    /// Lists the servers whose probes keep failing, each with a description of the failure.
    pub fn list_unreachable_servers(&self) -> impl Iterator<Item = (ServerId, String)> {
        self.states.iter().filter_map(|(id, state)| {
            let error = state.result.as_ref()?.as_ref().err()?;
            (state.failure_count >= MAX_FAILURE_COUNT)
                .then(|| (*id, format!("page server {id} is not at {}: {error}", state.address)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_is_misaddressed_only_if_it_reports_between_failed_probes() {
        let (id, start) = (ServerId(0), Instant::now());
        // The time of the latest report after each failed probe, which end at 1, 2, 3 and 4 s.
        for (report_millis, is_misaddressed) in [
            ([900, 900, 900, 900], false),
            ([900, 900, 900, 4100], false),
            ([1100, 2100, 3100, 4100], true),
        ] {
            let mut prober = AddressProber::default();
            for (seconds, millis) in (1..).zip(report_millis) {
                let state = prober.states.entry(id).or_default();
                state.record_result(start + Duration::from_secs(seconds), Err(String::new()));
                prober.record_report(id, start + Duration::from_millis(millis));
            }
            assert_eq!(prober.list_misaddressed_servers().eq([id]), is_misaddressed);
        }
    }
}
