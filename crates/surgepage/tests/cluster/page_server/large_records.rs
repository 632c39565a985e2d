//! One WAL record whose entries exceed a frame's limit, and a page server's memory.

use surgepage_format::compute_checksum;
use surgepage_postgres::{Fork, RelationFile, WalIdentity, create_padding_tail};
use surgepage_protocol::control::log::DeclareLogTail;

use super::*;

const SEGMENT_BYTES: u64 = 16 << 20;
const TABLESPACE: u32 = 1663;
const DATABASE: u32 = 5;

fn encode_words(words: impl IntoIterator<Item = u32>) -> Vec<u8> {
    words.into_iter().flat_map(u32::to_le_bytes).collect()
}

/// Encodes one batch that starts at the second segment.
#[derive(Default)]
struct WalEncoder {
    bytes: Vec<u8>,
    previous_start: u64,
}

impl WalEncoder {
    fn push_due_page_header(&mut self, remaining_bytes: usize) {
        let position = SEGMENT_BYTES + self.bytes.len() as u64;
        if position.is_multiple_of(PAGE_SIZE as u64) {
            let is_long = position.is_multiple_of(SEGMENT_BYTES);
            let flags = u64::from(remaining_bytes > 0) | u64::from(is_long) << 1;
            let words = [
                0xd118 | flags << 16 | 1 << 32,
                position,
                remaining_bytes as u64,
                77,
                SEGMENT_BYTES | 8192 << 32,
            ];
            self.bytes.extend(
                words.into_iter().take(if is_long { 5 } else { 3 }).flat_map(u64::to_le_bytes),
            );
        }
    }

    fn push_record(&mut self, manager: u8, info: u8, body: &[u8]) {
        self.push_due_page_header(0);
        let mut header = encode_words([24 + body.len() as u32, 900]);
        header.extend(self.previous_start.to_le_bytes());
        header.extend([info, manager, 0, 0]);
        header.extend(compute_checksum(&[body, &header].concat()).to_le_bytes());
        self.previous_start = SEGMENT_BYTES + self.bytes.len() as u64;
        let mut remainder = &[&header, body].concat()[..];
        while !remainder.is_empty() {
            self.push_due_page_header(remainder.len());
            let length = remainder.len().min(PAGE_SIZE - self.bytes.len() % PAGE_SIZE);
            self.bytes.extend(remainder.split_off(..length).unwrap());
        }
        self.bytes.resize(self.bytes.len().next_multiple_of(8), 0);
    }

    /// Pushes an `XLOG_FPI` of block 0.
    fn push_page_image(&mut self, relation: u32) {
        let header = [0, 0x10, 0, 0, 0, 0x20, 0, 0, 0x02];
        let locator = encode_words([TABLESPACE, DATABASE, relation, 0]);
        self.push_record(0, 0xb0, &[&header, &locator[..], &[0; PAGE_SIZE]].concat());
    }

    fn push_commit(&mut self, dropped_relations: &[u32]) {
        let locators =
            dropped_relations.iter().flat_map(|relation| [TABLESPACE, DATABASE, *relation]);
        let data =
            encode_words([0, 0, 4, dropped_relations.len() as u32].into_iter().chain(locators));
        self.push_record(1, 0x80, &[vec![254], encode_words([data.len() as u32]), data].concat());
    }
}

#[tokio::test]
async fn commit_that_drops_1_600_000_relations_is_applied_within_the_memory_limit() {
    let memory_limit = ByteSize::mib(64);
    let layout = ClusterLayout {
        log_replica_count: 1,
        page_server_count: 1,
        memory_limit,
        ..Default::default()
    };
    let cluster = TestCluster::start_with(layout, |config| {
        config.record_format = "postgres".to_owned();
        config.start_position = Position(SEGMENT_BYTES);
    });
    let Scenario { client, writer, cluster: _cluster, .. } = Scenario::connect(cluster.await).await;
    let (mut wal, relations) = (WalEncoder::default(), [1, 2, 500_000, 1_000_000]);
    // The first images fill a frame, and the others share one with the start of the commit.
    (10..20).chain(relations).for_each(|relation| wal.push_page_image(relation));
    let before_commit = Position(SEGMENT_BYTES + wal.bytes.len() as u64);
    wal.push_commit(&Vec::from_iter(std::iter::repeat_n(2, 600_000).chain(3..=1_000_000)));
    wal.push_page_image(3);
    let end = writer.append(wal.bytes).await.unwrap().end;
    for relation in (10..20).chain(relations).chain([3]) {
        let file =
            RelationFile { tablespace: TABLESPACE, database: DATABASE, relation, fork: Fork::Main };
        let page_id = PageId { file: file.to_file_id(), block: 0 };
        for (position, is_expected) in
            [(before_commit, relation != 3), (end, [1, 3].contains(&relation))]
        {
            let page = client.get_page(page_id, position).await.unwrap();
            assert_eq!(page.is_some(), is_expected, "relation {relation} at {position}");
        }
    }
    let status = client.call_worker(WORKER, &GetServerStatus {}).await.unwrap();
    assert!(status.process.peak_memory_bytes <= memory_limit.as_u64(), "{:?}", status.process);
}

#[tokio::test]
async fn replica_queues_only_a_part_of_a_commit_that_drops_1_600_000_relations() {
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 4, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        config.record_format = "postgres".to_owned();
        config.start_position = Position(SEGMENT_BYTES);
        config.no_archive = true;
    });
    let Scenario { client, writer, cluster, .. } = Scenario::connect(cluster.await).await;
    let mut wal = WalEncoder::default();
    wal.push_commit(&Vec::from_iter(1..=1_600_000));
    let commit_bytes = wal.bytes.len();
    wal.push_page_image(1);
    let servers = [0, 1, 2, 3].map(|id| NodeId::PageServer(ServerId(id)));
    servers.iter().for_each(|&server| cluster.pause(server));
    let commit_end = writer.append(wal.bytes[..commit_bytes].to_vec()).await.unwrap().end;
    let end = writer.append(wal.bytes[commit_bytes..].to_vec()).await.unwrap().end;
    // The same thread sends the second batch, after it has split the commit.
    client.subscribe(commit_end).read_batch().await.unwrap();
    servers.iter().for_each(|&server| cluster.resume(server));
    let usage = wait_until("every worker has the commit", async || {
        let mut status = client.get_cluster_status().await;
        let servers = status.page_servers.into_iter().filter_map(|server| server.status);
        let workers = servers.flat_map(|server| server.workers);
        let usage = status.log_replicas.remove(0).status?.process;
        (workers.filter(|worker| worker.received == end).count() == 4).then_some(usage)
    })
    .await;
    // The entries take 77 MB for each worker.
    assert!(usage.peak_memory_bytes < 4 * 77_000_000, "{usage:?}");
}

#[tokio::test]
async fn zeroed_wal_page_without_a_segment_switch_is_refused() {
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        config.record_format = "postgres".to_owned();
        config.start_position = Position(SEGMENT_BYTES);
    });
    let Scenario { writer, cluster, .. } = Scenario::connect(cluster.await).await;
    let assert_refusal = async |batch: &[u8], expected: &str| {
        let error = writer.append(batch.to_vec()).await.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    };
    assert_refusal(&[0; PAGE_SIZE], "zeros instead of a record").await;
    let mut wal = WalEncoder::default();
    // A logical message that fills the page.
    let length = PAGE_SIZE - 40 - 29;
    wal.push_record(21, 0, &[vec![254], encode_words([length as u32]), vec![1; length]].concat());
    writer.append(wal.bytes.clone()).await.unwrap();
    // The next leader has the state too.
    cluster.kill_all();
    cluster.start_all().unwrap();
    cluster.wait_until_ready(std::time::Duration::from_secs(120)).await.unwrap();
    assert_refusal(&[0; PAGE_SIZE], "zeros instead of a record").await;
    let mut unlinked_wal = WalEncoder { bytes: wal.bytes.clone(), previous_start: 8 };
    unlinked_wal.push_page_image(1);
    assert_refusal(&unlinked_wal.bytes[PAGE_SIZE..], "does not link back").await;
    wal.push_page_image(1);
    writer.append(wal.bytes[PAGE_SIZE..].to_vec()).await.unwrap();
}

#[tokio::test]
async fn zeroed_wal_page_is_refused_after_an_import() {
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let cluster = TestCluster::create(layout, |config| {
        config.record_format = "postgres".to_owned();
        (config.no_archive, config.is_imported) = (true, Some(true));
        config.start_position = Position(SEGMENT_BYTES + PAGE_SIZE as u64);
    });
    cluster.start(cluster.list_nodes()[0]).unwrap();
    let writer = cluster.connect().open_writer().await.unwrap();
    let error = writer.append(vec![0; PAGE_SIZE]).await.unwrap_err();
    assert!(error.to_string().contains("zeros instead of a record"), "{error}");

    let identity = WalIdentity { system_id: 1, timeline: 1, segment_bytes: SEGMENT_BYTES as u32 };
    let position = writer.get_initial_log_end();
    let state = create_padding_tail(identity, position);
    let request = DeclareLogTail { writer: writer.get_id(), position, state };
    cluster.connect().call_leader(&request).await.unwrap();
    writer.append(vec![0; PAGE_SIZE]).await.unwrap();
}
