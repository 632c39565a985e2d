//! Thousands of clients that stop reading their replies, or stop in the middle of a request.

use bytes::{BufMut, Bytes, BytesMut};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::frame::{WHOLE_REQUEST, encode_frame};

use super::*;

#[tokio::test]
async fn stalled_clients_neither_exceed_the_memory_limit_nor_fail_reads() {
    // The limit on open files must exceed the count by about 4,000.
    let connection_count =
        std::env::var("SURGEPAGE_STALLED_CLIENTS").map_or(2000, |text| text.parse().unwrap());
    let memory_limit = ByteSize::mib(48) + ByteSize::kib(4) * connection_count as u64;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let scenario = Scenario::start_with(1, LONG_HISTORY, |config| {
        config.no_archive = true;
        config.page_servers[0].memory_limit = memory_limit;
    })
    .await;
    let page_id = PageId::new(1, 0);
    let position = scenario.writer.append(encode_write(page_id, 0, b"x")).await.unwrap().end;
    let assert_page_is_served = async || {
        let pages = scenario.client.get_pages(&[page_id; 64], position).await.unwrap();
        assert!(pages.into_iter().all(|page| page.unwrap()[0] == b'x'));
    };
    let (mut request, page_ids) = (BytesMut::new(), &[page_id.to_bytes(); 256]);
    GetPages { position, epoch: ANY_EPOCH, wait_timeout: TIMEOUT, page_ids }
        .encode(&mut request, 1);
    let inputs = [request.repeat(16), request.to_vec(), request[..request.len() - 1].to_vec()];
    let mut connections = Vec::new();
    for input in inputs.iter().cycle().take(connection_count) {
        if connections.len() % 50 == 0 {
            assert_page_is_served().await;
        }
        let connection = open_connection(scenario.cluster.get_config(), Endpoint::Worker(WORKER));
        connections.push_mut(connection.await).sender.send(|output| output.put_slice(input));
    }
    assert_page_is_served().await;
    let usage = scenario.client.call_worker(WORKER, &GetServerStatus {}).await.unwrap().process;
    println!("peak memory: {}", ByteSize(usage.peak_memory_bytes));
    assert!(usage.peak_memory_bytes < memory_limit.as_u64(), "{usage:?}");
}

#[tokio::test]
async fn stalled_clients_of_a_log_replica_share_one_memory_limit() {
    let scenario = Scenario::start(1, LONG_HISTORY).await;
    let mut request = BytesMut::new();
    // The error repeats the method's name. Each connection alone may hold 32 MiB of replies.
    let call = format!(r#"{{"method":"{}","params":{{}}}}"#, "x".repeat(100_000));
    encode_frame(&mut request, FrameKind::Control, 1, WHOLE_REQUEST, |body| {
        body.put_slice(call.as_bytes())
    });
    let (requests, mut connections) = (Bytes::from(request.repeat(300)), Vec::new());
    for _ in 0..14 {
        let endpoint = Endpoint::LogReplica(ReplicaId(0));
        let connection =
            connections.push_mut(open_connection(scenario.cluster.get_config(), endpoint).await);
        connection.sender.send_parts([requests.clone()]);
        connection.sender.wait_until_below(0).await;
    }
    let mut replicas = scenario.client.get_cluster_status().await.log_replicas;
    let usage = replicas.remove(0).status.unwrap().process;
    println!("peak memory: {}", ByteSize(usage.peak_memory_bytes));
    assert!(usage.peak_memory_bytes < 320 << 20, "{usage:?}");
}
