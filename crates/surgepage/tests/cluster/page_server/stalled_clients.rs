//! Thousands of clients that stop reading their replies, or stop in the middle of a request.

use bytes::{BufMut, BytesMut};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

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
