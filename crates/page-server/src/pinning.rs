//! Chooses the CPUs of a page server that has `pin_workers`.

use std::io;

use rustix::thread::{CpuSet, sched_getaffinity};
use surgepage_config::{ClusterConfig, PageServerConfig, is_loopback_host, parse_host};

/// The CPUs that are left to each log replica on the same host.
const CPUS_PER_LOG_REPLICA: usize = 2;

/// Fills in the `cpus` of `server`, if it has `pin_workers` and enough CPUs of its own.
pub(crate) fn assign_cpus(config: &ClusterConfig, server: &mut PageServerConfig) -> io::Result<()> {
    if server.pin_workers && server.cpus.is_empty() {
        let mask = sched_getaffinity(None)?;
        let allowed_cpus: Vec<usize> =
            (0..CpuSet::MAX_CPU).filter(|cpu| mask.is_set(*cpu)).collect();
        // Under a CPU quota, the CPUs of the mask are shared with other tenants.
        if std::thread::available_parallelism()?.get() >= allowed_cpus.len() {
            server.cpus = select_cpus(config, server, &allowed_cpus);
        }
        tracing::info!(cpus = ?server.cpus, "selected the CPUs to which workers are pinned");
    }
    Ok(())
}

/// Returns CPUs that no other node of the same host selects, or none if there are too few.
fn select_cpus(
    config: &ClusterConfig,
    server: &PageServerConfig,
    allowed_cpus: &[usize],
) -> Vec<usize> {
    fn get_remote_host(address: &str) -> Option<&str> {
        parse_host(address).filter(|host| !is_loopback_host(host))
    }
    fn count_workers<'a>(servers: impl Iterator<Item = &'a PageServerConfig>) -> usize {
        servers.map(|server| usize::from(server.worker_count)).sum()
    }
    let is_on_host = |address: &str| get_remote_host(address) == get_remote_host(&server.address);
    let neighbors = config.page_servers.iter().filter(|other| is_on_host(&other.address));
    let replica_count =
        config.log_replicas.iter().filter(|replica| is_on_host(&replica.address)).count();
    let (worker_count, log_cpu_count) =
        (count_workers(neighbors.clone()), replica_count * CPUS_PER_LOG_REPLICA);
    if allowed_cpus.len() < worker_count + log_cpu_count {
        return Vec::new();
    }
    // The first CPU usually handles the most interrupts.
    let reserved_count = log_cpu_count.max(1).min(allowed_cpus.len() - worker_count);
    // Each host starts at another CPU, because several host names may be one machine.
    let earlier_servers =
        config.page_servers.iter().take_while(|other| !is_on_host(&other.address));
    let first_index =
        count_workers(earlier_servers.chain(neighbors.take_while(|other| other.id != server.id)));
    let cpus = allowed_cpus[reserved_count..].iter().rev().cycle();
    cpus.skip(first_index).take(server.worker_count.into()).copied().collect()
}

#[cfg(test)]
mod tests {
    use surgepage_config::LogReplicaConfig;
    use surgepage_protocol::ServerId;

    use super::*;

    /// Returns the CPUs of two servers with two workers each, beside a log replica on localhost.
    fn select_for_hosts(hosts: [&str; 2], cpu_count: usize) -> Vec<Vec<usize>> {
        let servers = (0..).zip(hosts).map(|(id, host)| PageServerConfig {
            id: ServerId(id),
            address: format!("{host}:750{id}"),
            worker_count: 2,
            ..Default::default()
        });
        let replica = LogReplicaConfig { address: "localhost:1".to_owned(), ..Default::default() };
        let config = ClusterConfig {
            page_servers: servers.collect(),
            log_replicas: vec![replica],
            ..Default::default()
        };
        let allowed_cpus = Vec::from_iter(0..cpu_count);
        config
            .page_servers
            .iter()
            .map(|server| select_cpus(&config, server, &allowed_cpus))
            .collect()
    }

    #[test]
    fn workers_are_pinned_only_to_cpus_of_their_own() {
        assert_eq!(select_for_hosts(["a", "b"], 2), [[1, 0], [1, 0]]);
        assert_eq!(select_for_hosts(["a", "b"], 3), [[2, 1], [2, 1]]);
        assert_eq!(select_for_hosts(["a", "b"], 8), [[7, 6], [5, 4]]);
        assert_eq!(select_for_hosts(["a", "a"], 4), [[3, 2], [1, 0]]);
        assert_eq!(select_for_hosts(["127.0.0.1", "127.0.0.2"], 6), [[5, 4], [3, 2]]);
        for (hosts, cpu_count) in
            [(["a", "b"], 1), (["a", "a"], 3), (["127.0.0.1", "127.0.0.2"], 5)]
        {
            assert!(select_for_hosts(hosts, cpu_count).concat().is_empty(), "{hosts:?}");
        }
    }
}
