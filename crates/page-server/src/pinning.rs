//! Chooses the CPUs of a page server that has `pin_workers`.

use std::io;

use rustix::thread::{CpuSet, sched_getaffinity};
use surgepage_config::{ClusterConfig, PageServerConfig, is_loopback_host, parse_host};
use surgepage_disk::find_interrupt_cpu_index;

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
            let interrupt_index = find_interrupt_cpu_index(&allowed_cpus).unwrap_or(0);
            server.cpus = select_cpus(config, server, allowed_cpus, interrupt_index);
        }
        tracing::info!(cpus = ?server.cpus, "selected the CPUs to which workers are pinned");
    }
    Ok(())
}

/// Returns CPUs that no other node of the same host selects, or none if there are too few.
/// The CPU at `interrupt_index` is used last, because it completes the I/O of every process.
fn select_cpus(
    config: &ClusterConfig,
    server: &PageServerConfig,
    mut allowed_cpus: Vec<usize>,
    interrupt_index: usize,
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
    // A swap keeps the choice of a neighbor that started when the counts were different.
    if allowed_cpus.len() > worker_count {
        allowed_cpus.swap(0, interrupt_index);
    }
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
        select_beside_interrupts(hosts, cpu_count, 0)
    }

    fn select_beside_interrupts(
        hosts: [&str; 2],
        cpu_count: usize,
        interrupt_cpu: usize,
    ) -> Vec<Vec<usize>> {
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
            .map(|server| select_cpus(&config, server, allowed_cpus.clone(), interrupt_cpu))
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

    #[test]
    fn cpu_with_the_most_interrupts_is_used_last() {
        assert_eq!(select_beside_interrupts(["a", "a"], 5, 4), [[0, 3], [2, 1]]);
        assert_eq!(select_beside_interrupts(["a", "a"], 8, 5), [[7, 6], [0, 4]]);
        assert_eq!(select_beside_interrupts(["a", "a"], 4, 3), [[3, 2], [1, 0]]);
    }
}
