//! The command `clients`.

use std::time::{Duration, Instant};

use surgepage_client::{Client, PageId};
use surgepage_protocol::control::clients::ListClients;
use surgepage_protocol::control::discovery::GetLogView;

use crate::harness::{TIMEOUT, TestCluster, encode_write, wait_until};

const PAGE: PageId = PageId::new(1, 0);

/// Reads 1,024 pages with a timeout of 1 s. Returns the error's text.
async fn scan_pages(client: &Client) -> Result<(), String> {
    let position = client.get_saved_position().await.unwrap();
    let client = client.with_timeout(Duration::from_secs(1));
    client
        .get_pages(&[PageId::new(2, 0); 1024], position)
        .await
        .map(drop)
        .map_err(|error| error.to_string())
}

#[tokio::test]
async fn client_is_listed_and_its_caps_survive_a_leader_change() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect();
    let (name, writer) = (client.get_name(), client.open_writer().await.unwrap());
    wait_until("the client is listed with its rates and its latency", async || {
        let position = writer.append(encode_write(PAGE, 0, b"x")).await.unwrap().end;
        client.get_page(PAGE, position).await.unwrap();
        let entry = client.call_leader(&ListClients {}).await.unwrap().pop()?;
        assert_eq!(entry.name, name);
        let has_rates = entry.write_bytes_per_second.min(entry.read_pages_per_second) > 0.0;
        entry.read_p99_ms.and(entry.commit_p99_ms).filter(|_| has_rates)
    })
    .await;

    let run_clients = |arguments: &[&str]| {
        cluster.run_command(&[&["clients"], arguments, &["--timeout", "60s"]].concat())
    };
    run_clients(&["limit", name, "--write-rate", "0"]).expect_error(2, "above 0");
    run_clients(&["limit", "a b", "--read-rate", "1"]).expect_error(2, "client name");
    run_clients(&["limit", name, "--write-rate", "1 B/s", "--read-rate", "1"]).expect_success();
    cluster.kill(cluster.find_leader().await);
    let table = run_clients(&["list"]).expect_success();
    assert!(table.contains(name) && table.contains("1 B/s, 1 reads/s"), "{table}");

    // A client of the same name that has never heard from the old leader.
    let client = cluster.connect();
    wait_until("the read cap applies", async || {
        scan_pages(&client).await.err().filter(|error| error.contains("read cap"))
    })
    .await;
    // Each batch uses over an hour of the cap.
    let mut appends = Vec::new();
    for _ in 0..32 {
        appends.push(writer.submit(encode_write(PAGE, 0, &[1; 4000]), None).await.unwrap());
    }
    wait_until("the write cap applies", async || (writer.get_pushback_count() > 0).then_some(()))
        .await;

    run_clients(&["limit", name]).expect_success();
    futures_util::future::try_join_all(appends).await.unwrap();
    wait_until("the read cap has ended", async || scan_pages(&client).await.ok()).await;
}

/// Caps the reads of this process's clients, and waits until every replica knows of it.
async fn limit_reads(cluster: &TestCluster, pages_per_second: u32) {
    let (client, option) = (cluster.connect(), format!("--read-rate={pages_per_second}"));
    cluster.run_command(&["clients", "limit", client.get_name(), &option]).expect_success();
    for replica in &cluster.get_config().log_replicas {
        wait_until("the replica knows of the cap", async || {
            client
                .call_replica(replica.id, &GetLogView {})
                .await
                .ok()
                .filter(|view| view.has_read_caps)
        })
        .await;
    }
}

#[tokio::test]
async fn read_cap_limits_new_clients() {
    let cluster = TestCluster::start().await;
    let position = cluster.connect().get_saved_position().await.unwrap();
    limit_reads(&cluster, 64).await;
    let start_time = Instant::now();
    for _ in 0..3 {
        cluster.connect().get_pages(&[PAGE; 64], position).await.unwrap();
    }
    assert!(start_time.elapsed() >= Duration::from_secs(3), "{:?}", start_time.elapsed());

    // These pages need 64 s, so a first read waits for a quarter to half of its timeout.
    limit_reads(&cluster, 1).await;
    let timeout = Duration::from_secs(4);
    wait_until("a new client's read is delayed and succeeds", async || {
        let (client, start_time) = (cluster.connect().with_timeout(timeout), Instant::now());
        client.get_pages(&[PAGE; 64], position).await.ok()?;
        (start_time.elapsed() >= timeout / 4).then_some(())
    })
    .await;
}

#[tokio::test]
async fn new_client_reads_without_its_cap_while_the_log_has_no_leader() {
    let cluster = TestCluster::start().await;
    let operator = cluster.connect();
    let end = operator.open_writer().await.unwrap().append(encode_write(PAGE, 0, b"x")).await;
    let position = end.unwrap().end;
    wait_until("every page server has the record", async || {
        let servers = operator.get_cluster_status().await.page_servers;
        let mut statuses = servers.into_iter().map(|server| server.status);
        statuses
            .all(|status| status.is_some_and(|status| status.workers[0].received == position))
            .then_some(())
    })
    .await;
    limit_reads(&cluster, 1).await;
    let client = cluster.connect().with_timeout(10 * TIMEOUT);
    client.pin_epoch().await.unwrap();
    cluster.list_nodes()[..3].iter().for_each(|node| cluster.kill(*node));

    // At the cap, these pages need 64 s.
    let result = tokio::time::timeout(TIMEOUT, client.get_pages(&[PAGE; 64], position)).await;
    assert_eq!(result.unwrap().unwrap().len(), 64);
}
