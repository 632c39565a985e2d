//! Page servers whose address in the shard map is wrong.

use surgepage_local_cluster::{ClusterLayout, NodeId, PortReservation};
use surgepage_protocol::ServerId;

use super::shorten_intervals;
use crate::harness::{TestCluster, wait_until};
use crate::page_history::PageHistory;

async fn wait_for_address_problem(cluster: &TestCluster, is_expected: bool) {
    wait_until(&format!("status shows an unreachable address: {is_expected}"), async || {
        let problems = cluster.connect().get_cluster_status().await.problems;
        let is_shown = problems.iter().any(|entry| entry.problem.kind == "unreachable_address");
        (is_shown == is_expected).then_some(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_reads_of_a_connected_client_need_no_new_connection() {
    let layout = ClusterLayout { workers_per_server: 2, ..Default::default() };
    let mut cluster = TestCluster::create(layout, |_| {});
    let routes = cluster.insert_proxies().await;
    cluster.start_and_wait().await;
    let mut history = PageHistory::new();
    history.append_records(&cluster.connect().open_writer().await.unwrap(), 100_000).await;
    let client = cluster.connect();
    client.open_connections().await.unwrap();
    routes.iter().for_each(|(proxy, _)| proxy.silence_new_connections());
    assert_eq!(client.get_saved_position().await.unwrap(), history.end);
    history.assert_pages_match(&client, history.end).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_is_not_dropped_for_one_at_a_wrong_address() {
    let layout = ClusterLayout::default();
    let mut cluster = TestCluster::start_with(layout, shorten_intervals).await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    history.append_records(&client.open_writer().await.unwrap(), 100_000).await;
    let wrong_ports = [(); 2].map(|()| PortReservation::acquire().unwrap());
    let nodes = [(); 2].map(|()| NodeId::PageServer(cluster.add_page_server(&layout).unwrap()));
    let addresses = nodes.map(|node| cluster.get_address(node));
    for index in 0..2 {
        let wrong_address = wrong_ports[index].get_address();
        cluster.set_address(nodes[index], &wrong_address, Some(&addresses[index]));
    }
    cluster.start_all().unwrap();
    cluster.run_command(&["servers", "add", "2", "3"]).expect_error(0, "gets no shard until");
    cluster.run_command(&["servers", "drain", "0", "1"]).expect_error(1, "does not answer at");
    wait_for_address_problem(&cluster, true).await;
    history.assert_pages_match(&cluster.connect(), history.end).await;

    (0..2).for_each(|index| cluster.set_address(nodes[index], &addresses[index], None));
    cluster.run_command(&["servers", "add", "2", "3"]).expect_success();
    cluster.run_command(&["servers", "drain", "0", "1"]).expect_success();
    wait_for_address_problem(&cluster, false).await;
    cluster.set_address(nodes[0], &wrong_ports[0].get_address(), None);
    cluster.run_command(&["servers", "add", "2"]).expect_error(1, "but not at");
    history.assert_pages_match(&client, history.end).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn exchanged_addresses_are_corrected_one_at_a_time() {
    let mut cluster = TestCluster::start_with(ClusterLayout::default(), shorten_intervals).await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    history.append_records(&client.open_writer().await.unwrap(), 100_000).await;
    history.assert_pages_match(&client, history.end).await;
    (0..2).for_each(|id| cluster.kill(NodeId::PageServer(ServerId(id))));
    let exchange_addresses = |config: &mut surgepage_client::ClusterConfig| {
        let [first, second] = &mut config.page_servers[..] else { unreachable!() };
        std::mem::swap(&mut first.address, &mut second.address);
    };
    cluster.update_config(exchange_addresses).unwrap();
    cluster.start_all().unwrap();
    let correct_addresses = async {
        wait_for_address_problem(&cluster, true).await;
        for id in ["0", "1"] {
            cluster.run_command(&["servers", "add", id]).expect_success();
        }
        wait_for_address_problem(&cluster, false).await;
    };
    tokio::join!(history.assert_pages_match(&client, history.end), correct_addresses);
}
