//! Unusual and damaged inputs of `import`, `export`, `restore` and `archive`.

use std::fs;
use std::time::SystemTime;

use surgepage_archive::{Archive, LogUploader, SnapshotWriter};
use surgepage_client::{ClientError, ClusterConfig, Position};
use surgepage_format::{FileId, PAGE_SIZE, PageId};
use surgepage_local_cluster::{ClusterLayout, LocalCluster};
use surgepage_protocol::ServiceError;
use surgepage_protocol::shard::ShardId;

use super::{shorten_intervals, start_with_history, wait_for_replicas, wait_until_archived};
use crate::harness::{BINARY, TIMEOUT, TestCluster, encode_write};
use crate::page_history::PageHistory;

#[tokio::test]
async fn import_refuses_a_damaged_export() {
    let (source, history) = start_with_history(200_000).await;
    let directory = source.directory.path().join("export");
    let directory_text = directory.to_str().unwrap();
    source.run_command(&["export", "--output", directory_text]).expect_success();
    let target = TestCluster::create(ClusterLayout::default(), |_| {});
    let assert_refused = |cause| {
        target.run_command(&["import", directory_text]).expect_error(2, cause);
        source.run_command(&["import", directory_text, "--online"]).expect_error(2, cause);
    };
    let (path, other_path) = (directory.join("1"), directory.join("2"));
    let original = fs::read(&path).unwrap();
    let (mut changed, mut rotated) = (original.clone(), original.clone());
    changed[original.len() / 2] ^= 1;
    rotated.rotate_right(PAGE_SIZE);
    for (contents, cause) in [
        (&changed[..], "export/1: according to export.json, the file fails its checksum"),
        (&rotated[..], "fails its checksum"),
        (&original[..original.len() - PAGE_SIZE], "pages instead of"),
        (&[], "is missing or empty"),
    ] {
        fs::write(&path, contents).unwrap();
        assert_refused(cause);
    }
    fs::remove_file(&path).unwrap();
    fs::write(&other_path, [1; PAGE_SIZE]).unwrap();
    assert_refused("is missing or empty");
    fs::write(&path, &original).unwrap();
    assert_refused("is not part of the export");
    assert_eq!(source.connect().get_saved_position().await.unwrap(), history.end);

    // A copy that has lost its holes is intact.
    fs::remove_file(other_path).unwrap();
    target.run_command(&["import", directory_text]).expect_success();
}

#[test]
fn import_refuses_a_postgres_cluster() {
    let cluster = TestCluster::create(ClusterLayout::default(), |config| {
        config.record_format = "postgres".to_owned()
    });
    let directory = cluster.directory.path().join("pages");
    fs::create_dir(&directory).unwrap();
    fs::write(directory.join("1"), [1; PAGE_SIZE]).unwrap();
    cluster.run_command(&["import", directory.to_str().unwrap()]).expect_error(2, "pg_basebackup");
    assert!(!cluster.directory.path().join("archive/identity").exists());
}

#[tokio::test]
async fn archive_commands_need_no_certificates_and_restore_keeps_tls() {
    let source = TestCluster::start_with(ClusterLayout::default(), |config| {
        shorten_intervals(config);
        config.tls = Some(Default::default());
    })
    .await;
    let (client, mut history) = (source.connect(), PageHistory::new());
    history.append_records(&client.open_writer().await.unwrap(), 50_000).await;
    wait_until_archived(&client, history.end).await;
    source.kill_all();
    let [certificates, export, restored] = ["certificates", "export", "restored"]
        .map(|name| source.directory.path().join(name).display().to_string());
    fs::remove_dir_all(certificates).unwrap();

    let position = history.end.to_string();
    source.run_command(&["archive", "range"]).expect_success();
    source.run_command(&["archive", "position", "2999-01-01T00:00:00Z"]).expect_success();
    source
        .run_command(&["export", "--output", &export])
        .expect_error(1, &format!("--position {position}"));
    source.run_command(&["export", "--output", &export, "--position", &position]).expect_success();
    source.run_command(&["restore", "--dir", &restored, "--position", &position]).expect_success();
    // A run that was killed early has written only some certificates.
    for name in ["admin", "page-server-1"] {
        fs::remove_file(format!("{restored}/certificates/{name}.pem")).unwrap();
    }
    source.run_command(&["restore", "--dir", &restored, "--position", &position]).expect_success();
    for name in ["admin", "page-server-1"] {
        assert!(fs::exists(format!("{restored}/certificates/{name}.pem")).unwrap(), "{name}");
    }
    let restored = start_restored_cluster(&restored).await;
    assert!(restored.get_config().tls.is_some());
    let client = restored.create_client().unwrap().with_timeout(TIMEOUT);
    history.assert_pages_match(&client, history.end).await;
}

async fn start_restored_cluster(directory: &str) -> LocalCluster {
    let mut cluster = LocalCluster::open(BINARY.as_ref(), directory.as_ref()).unwrap();
    cluster.replace_ports().unwrap();
    cluster.start_all().unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster
}

#[tokio::test]
async fn positions_above_the_signed_range_are_restored_exported_and_imported() {
    let start_position = Position((1 << 63) + 12_345);
    let edit_config = |config: &mut ClusterConfig| {
        shorten_intervals(config);
        config.start_position = start_position;
    };
    let source = TestCluster::start_with(ClusterLayout::default(), edit_config).await;
    let mut history = PageHistory::new();
    history.end = start_position;
    history.append_records(&source.connect().open_writer().await.unwrap(), 50_000).await;
    source.stop_all().await.unwrap();
    source.start_and_wait().await;
    let [export, restored] =
        ["export", "restored"].map(|name| source.directory.path().join(name).display().to_string());
    let position = history.end.to_string();
    assert!(source.run_command(&["status", "--json"]).expect_success().contains(&position));
    // The second run reads the position that the first has written.
    for _ in 0..2 {
        source
            .run_command(&["restore", "--dir", &restored, "--position", &position])
            .expect_success();
    }
    let restored = start_restored_cluster(&restored).await;
    let client = restored.create_client().unwrap().with_timeout(TIMEOUT);
    history.assert_pages_match(&client, history.end).await;

    let summary = source.run_command(&["export", "--output", &export, "--json"]).expect_json();
    assert_eq!(summary["position"], history.end.0);
    let imported = TestCluster::create(ClusterLayout::default(), edit_config);
    imported.run_command(&["import", &export]).expect_success();
    imported.start_and_wait().await;
    history.assert_copy_matches(&imported.connect(), start_position, history.end).await;
}

#[tokio::test]
async fn restore_and_export_refuse_a_position_inside_a_batch() {
    let (source, history) = start_with_history(50_000).await;
    let directory = source.directory.path().join("output");
    let position = (history.end.0 - 1).to_string();
    for [command, option] in [["restore", "--dir"], ["export", "--output"]] {
        source
            .run_command(&[command, option, directory.to_str().unwrap(), "--position", &position])
            .expect_error(1, &format!("or {}, which includes it", history.end));
        assert!(!directory.exists());
    }
}

#[tokio::test]
async fn utc_offset_of_a_time_counts() {
    let (cluster, history) = start_with_history(1000).await;
    let now = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    let find_position =
        |offset| cluster.run_command(&["archive", "position", &now.replace('Z', offset)]);
    assert_eq!(find_position("+00:00").expect_success().trim(), history.end.to_string());
    find_position("+02").expect_error(1, "no log from before");
}

#[tokio::test]
async fn online_import_leaves_the_pages_under_a_trailing_hole() {
    let cluster = TestCluster::start().await;
    let (client, directory) = (cluster.connect(), cluster.directory.path().join("pages"));
    fs::create_dir(&directory).unwrap();
    for (byte, written_count, page_count) in [(1, 3, 3), (2, 1, 3), (2, 1, 5)] {
        fs::write(directory.join("1"), vec![byte; written_count * PAGE_SIZE]).unwrap();
        let file = fs::File::options().write(true).open(directory.join("1")).unwrap();
        file.set_len(page_count * PAGE_SIZE as u64).unwrap();
        cluster.run_command(&["import", directory.to_str().unwrap(), "--online"]).expect_success();
        let saved = client.get_saved_position().await.unwrap();
        let page = client.get_page(PageId::new(1, 2), saved).await.unwrap();
        assert_eq!(page.unwrap()[0], 1);
        assert_eq!(client.get_file_size(FileId(1), saved).await.unwrap(), page_count);
    }
}

#[tokio::test]
async fn range_starts_at_a_batch_end_if_a_snapshot_ends_inside_a_batch() {
    let cluster = TestCluster::create(ClusterLayout::default(), |config| {
        (config.shard_count, config.is_imported) = (1, None)
    });
    Archive::create_at(cluster.get_config(), Position(0)).await.unwrap();
    let archive = Archive::open(cluster.get_config()).await.unwrap();
    let mut uploader = LogUploader::new(archive.clone(), Position(0));
    let mut segment = uploader.start_segment();
    (0..3).for_each(|_| segment.push_batch(&[0; 100]));
    uploader.submit_segment(segment).await.unwrap();
    uploader.finish().await.unwrap();
    for (snapshot_end, expected_oldest) in [(250, 300), (200, 200), (101, 200)] {
        let mut writer = SnapshotWriter::new(archive.clone(), Position(0));
        writer.write_pages(ShardId(0), Position(0), &[]).await.unwrap();
        writer.publish(Position(snapshot_end)).await.unwrap();
        let range = cluster.run_command(&["archive", "range", "--json"]).expect_json();
        assert_eq!(range["oldest"], expected_oldest);
    }
}

#[tokio::test]
async fn subscription_before_the_archived_log_is_told_its_start() {
    let start = Position(1000);
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        shorten_intervals(config);
        config.start_position = start;
    })
    .await;
    let client = cluster.connect();
    let writer = client.open_writer().await.unwrap();
    let batch = encode_write(PageId::new(1, 0), 0, &[1; PAGE_SIZE]).repeat(128);
    for _ in 0..70 {
        writer.append(batch.clone()).await.unwrap();
    }
    wait_for_replicas(&client, "the log is trimmed", |replica| replica.trimmed > start).await;
    match client.subscribe(Position(0)).read_batch().await.map(drop) {
        Err(ClientError::Service(ServiceError::TooOld { oldest_readable, .. })) => {
            assert_eq!(oldest_readable, start)
        }
        result => panic!("expected too_old, got {result:?}"),
    }
}

#[tokio::test]
async fn range_starts_after_a_damaged_segment_that_holds_the_oldest_position() {
    let cluster = TestCluster::create(ClusterLayout::default(), |config| {
        (config.shard_count, config.is_imported) = (1, None)
    });
    Archive::create_at(cluster.get_config(), Position(0)).await.unwrap();
    let archive = Archive::open(cluster.get_config()).await.unwrap();
    let mut uploader = LogUploader::new(archive.clone(), Position(0));
    for _ in 0..2 {
        let mut segment = uploader.start_segment();
        (0..3).for_each(|_| segment.push_batch(&[0; 100]));
        uploader.submit_segment(segment).await.unwrap();
    }
    uploader.finish().await.unwrap();
    let publish_snapshot = async |start, end| {
        let mut writer = SnapshotWriter::new(archive.clone(), Position(start));
        writer.write_pages(ShardId(0), Position(start), &[]).await.unwrap();
        writer.publish(Position(end)).await.unwrap();
    };
    publish_snapshot(100, 150).await;
    let name = format!("log/000000000/{:016x}-{:016x}", 300, 0);
    let path = cluster.directory.path().join("archive").join(&name);
    let mut contents = fs::read(&path).unwrap();
    *contents.last_mut().unwrap() ^= 1;
    fs::write(path, contents).unwrap();
    // Every position needs the damaged segment until a snapshot starts after it.
    cluster.run_command(&["archive", "range"]).expect_error(1, &name);

    publish_snapshot(400, 450).await;
    let range = cluster.run_command(&["archive", "range", "--json"]).expect_json();
    assert_eq!([&range["oldest"], &range["newest"]], [500, 600]);
}
