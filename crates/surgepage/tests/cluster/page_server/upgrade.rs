//! A data directory that release 0.1.0 wrote: one page image, and one pending record for it.

use std::process::Command;

use super::*;

const FIXTURE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/page_server/version-1.tar.gz");

#[tokio::test]
async fn version_1_directory_needs_its_lineage_file_only_until_its_first_commit() {
    let cluster = TestCluster::create(ClusterLayout::default(), |config| {
        config.cluster_id = "f21ccf41-7c5b-4497-a68e-bd5a8e1978c9".parse().unwrap();
        (config.shard_count, config.no_archive) = (4096, true);
    });
    let mut command = Command::new("tar");
    command.args(["-xzf", FIXTURE, "-C"]).arg(cluster.directory.path());
    assert!(command.status().unwrap().success(), "{command:?} failed");
    let directory = cluster.directory.path().join("page-server-0");
    let inspection = run_command(&["inspect", directory.to_str().unwrap(), "--json"]).expect_json();
    assert_eq!(inspection["checkpointed"], 8249);
    let lineage_path = cluster.directory.path().join("page-server-0/lineage-0.toml");
    let lineage = fs::read(&lineage_path).unwrap();
    fs::remove_file(&lineage_path).unwrap();
    cluster.start(SERVER).unwrap();
    let error = wait_until("the server exits", async || cluster.check_processes().err()).await;
    assert!(error.to_string().contains("lineage-0.toml is missing"), "{error}");
    cluster.kill(SERVER);
    let marker_path = lineage_path.with_file_name("worker-0.unverified");
    fs::remove_file(&marker_path).unwrap();

    fs::write(&lineage_path, lineage).unwrap();
    for is_migrated in [false, true] {
        cluster.start(SERVER).unwrap();
        let client = cluster.connect();
        let get_status = async || client.call_worker(WORKER, &GetServerStatus {}).await.ok();
        wait_until("the server answers", get_status).await;
        let mut connection = open_connection(cluster.get_config(), Endpoint::Worker(WORKER)).await;
        let mut read_page = async || {
            let (position, page_ids) = (Position(8249), &[PageId::new(1, 0).to_bytes()]);
            let request = GetPages { position, epoch: ANY_EPOCH, wait_timeout: TIMEOUT, page_ids };
            connection.sender.send(|output| request.encode_as(FrameKind::GetPages, output, 0));
            connection.reader.read_frame().await.unwrap()
        };
        if !is_migrated {
            // The duration exceeds the delay of a reconstruction.
            let start = std::time::Instant::now();
            while start.elapsed() < std::time::Duration::from_secs(3) {
                let reply = read_page().await;
                assert_eq!(reply.kind, FrameKind::Error);
                assert!(String::from_utf8_lossy(&reply.body).contains("unconfirmed store"));
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
            // Nothing can confirm the store without the log, so the operator does.
            fs::remove_file(&marker_path).expect("the marker stays");
        }
        let page = wait_until("the server serves without the log", async || {
            Some(read_page().await).filter(|frame| frame.kind == FrameKind::Page)
        })
        .await;
        assert_eq!(page.body, [&b"version 1"[..], &[b'a'; PAGE_SIZE - 9]].concat());
        cluster.stop(SERVER).await.unwrap();
        fs::remove_file(&lineage_path).unwrap();
    }
}
