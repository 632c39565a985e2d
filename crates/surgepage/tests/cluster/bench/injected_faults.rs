//! The effect of the faults that a node simulates for a schedule.

use std::time::{Duration, Instant};

use surgepage_client::{Client, PageId};
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::node::{InjectFault, InjectedFault, PeerKind};

use super::{BenchDirectory, assert_answers_are_right};
use crate::harness::{TestCluster, encode_write};

const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

async fn inject_into_log(client: &Client, fault: InjectedFault, seconds: u64) {
    let request = InjectFault { fault, duration: Duration::from_secs(seconds) };
    client.call_replica(ReplicaId(0), &request).await.unwrap();
}

#[tokio::test]
async fn partition_cuts_off_only_the_named_kind_of_process() {
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |_| {}).await;
    let (client, page_id) = (cluster.connect(), PageId::new(1, 0));
    let writer = client.open_writer().await.unwrap();
    let fault = InjectedFault::PartitionFrom(PeerKind::PageServers);
    inject_into_log(&client, fault, 600).await;
    let position = writer.append(encode_write(page_id, 0, b"new")).await.unwrap().end;
    assert!(client.with_timeout(SHORT_TIMEOUT).get_page(page_id, position).await.is_err());

    inject_into_log(&client, fault, 0).await;
    inject_into_log(&client, InjectedFault::PartitionFrom(PeerKind::LogReplicas), 600).await;
    assert!(client.get_page(page_id, position).await.unwrap().unwrap().starts_with(b"new"));

    let start = Instant::now();
    inject_into_log(&client, InjectedFault::PartitionFrom(PeerKind::Clients), 1).await;
    assert!(start.elapsed() >= Duration::from_secs(1), "the partition did not hold back the reply");
}

#[test]
fn gray_faults_lose_nothing_and_iops_limits_the_disk() {
    let directory = BenchDirectory::new();
    let faults = "fault = [
        { at = '0s', action = 'slow-disk', target = 'page-servers', iops = 40, duration = '8s' },
        { at = '1s', action = 'partition', target = 'log-leader', from = 'clients', duration = '1s' },
        { at = '3s', action = 'slow-network', target = 'log-leader', delay = '50ms', duration = '1s' },
        { at = '5s', action = 'partition', target = 'log-leader', from = 'page-servers', duration = '1s' },
    ]";
    let schedule = directory.write_file("faults.toml", faults);
    let report = directory.run_bench(&["--faults", &schedule, "--no-archive"]).expect_json();
    assert_answers_are_right(&report);
    let keys = ["disk_read_operations", "disk_write_operations"];
    let count: u64 = keys.iter().map(|key| report["phases"][1][key].as_u64().unwrap()).sum();
    assert!((1..=2 * 40 * 8).contains(&count), "{count} operations");
}

#[test]
fn key_of_another_action_is_refused() {
    let directory = BenchDirectory::new();
    for (keys, expected_text) in [
        ("action = 'kill', from = 'clients'", "from does not apply to kill"),
        ("action = 'pause', delay = '1ms'", "delay does not apply to pause"),
        ("action = 'slow-network', iops = 5", "iops does not apply to slow-network"),
        ("action = 'slow-disk', iops = 5, delay = '1ms'", "not both"),
        ("action = 'slow-disk', iops = 0", "nonzero"),
        ("action = 'partition', from = 'writers'", "page-servers"),
    ] {
        let faults = format!("fault = [{{ at = '1s', target = 'all', duration = '1s', {keys} }}]");
        let schedule = directory.write_file("faults.toml", &faults);
        directory.run_bench(&["--faults", &schedule]).expect_error(2, expected_text);
    }
}
