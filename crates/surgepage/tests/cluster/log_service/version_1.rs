//! `version-1` is the data directory of a single replica of the first release, without trailing
//! zeros. It wrote `record-1` to `record-6` with a restart after each, and trimmed the first two.
//! For `version-1-full`, it wrote `record-1` and restarted until it had used 192 MiB of segments.

use std::collections::BTreeMap;
use std::fs::{self, File};

use surgepage_client::{PageId, SavedBatch};
use surgepage_disk::DataDirectory;
use surgepage_format::Position;
use surgepage_log::Limits;
use surgepage_protocol::ReplicaId;

use super::{LogCluster, append_batch, append_megabytes};
use crate::harness::{encode_write, wait_until};

const REPLICA: ReplicaId = ReplicaId(0);

fn create_cluster() -> LogCluster {
    load_fixture("version-1", "a1eba02d-50ab-4571-87ea-26a6ec7950ed")
}

fn load_fixture(name: &str, cluster_id: &str) -> LogCluster {
    let cluster = LogCluster::create(1, |config| {
        config.cluster_id = cluster_id.parse().unwrap();
        config.shard_count = 4;
    });
    let directory = cluster.get_data_directory(REPLICA);
    fs::create_dir(&directory).unwrap();
    let fixture = format!("{}/tests/cluster/log_service/{name}", env!("CARGO_MANIFEST_DIR"));
    for entry in fs::read_dir(fixture).unwrap().map(Result::unwrap) {
        let path = directory.join(entry.file_name());
        fs::copy(entry.path(), &path).unwrap();
        if path.extension().is_some_and(|extension| extension == "segment") {
            let file = File::options().write(true).open(path).unwrap();
            file.set_len(Limits::default().segment_bytes as u64).unwrap();
        }
    }
    // The fixture's shard map has other ports, so without this file of release 0.2.0 the replica
    // takes its directory for another cluster's copy. The `upgrade` tests open one without it.
    let address = cluster.get_config().log_replicas[0].address.clone();
    let location = BTreeMap::from([("addresses", [address])]);
    let directory = DataDirectory::open_existing(&directory).unwrap();
    directory.write_metadata("location.toml", &location).unwrap();
    cluster
}

#[tokio::test]
async fn trimmed_log_of_the_first_release_opens_whole() {
    let cluster = create_cluster();
    let encode_record =
        |number| encode_write(PageId::new(1, 0), 0, format!("record-{number}").as_bytes());
    cluster.start_all_replicas().await;
    append_batch(&cluster.client.open_writer().await.unwrap(), encode_record(7)).await;
    cluster.kill_all();
    let identity = fs::read_to_string(cluster.get_data_directory(REPLICA).join("identity.toml"));
    assert!(identity.unwrap().contains("format_version = 4"), "release 0.3.0 would open it");
    cluster.start_all_replicas().await;
    let mut subscription = cluster.client.subscribe(Position(66));
    for number in 3..=7 {
        let SavedBatch { records, .. } = subscription.read_batch().await.unwrap();
        assert_eq!(records, encode_record(number));
    }
}

#[tokio::test]
async fn log_of_the_first_release_without_its_oldest_segment_is_refused() {
    let cluster = create_cluster();
    fs::remove_file(cluster.get_data_directory(REPLICA).join("00000003.segment")).unwrap();
    cluster.start_replica(REPLICA);
    let error = wait_until("the replica exits", async || cluster.check_processes().err()).await;
    assert!(error.to_string().contains("00000003.segment is missing"), "{error}");
}

#[tokio::test]
async fn log_that_restarts_of_the_first_release_have_filled_takes_writes_again() {
    let mut cluster = load_fixture("version-1-full", "a1eba02d-50ab-4571-87ea-26a6ec7950ee");
    let edit_config = |config: &mut surgepage_client::ClusterConfig| {
        config.max_log_size = Some(bytesize::ByteSize::mib(192));
    };
    cluster.cluster.update_config(edit_config).unwrap();
    cluster.start_all_replicas().await;
    // The fixture's shard map has other addresses.
    cluster.start_all().unwrap();
    wait_until("the page servers have moved", async || {
        (cluster.run_command(&["servers", "add", "0", "1"]).exit_code == Some(0)).then_some(())
    })
    .await;
    cluster.start_and_wait().await;
    append_megabytes(&cluster.client.open_writer().await.unwrap(), 70).await;
    wait_until("the log is within max_log_size", async || {
        let entries =
            fs::read_dir(cluster.get_data_directory(REPLICA)).unwrap().map(Result::unwrap);
        let segments = entries.filter(|entry| {
            entry.path().extension().is_some_and(|extension| extension == "segment")
        });
        (segments.count() <= 6).then_some(())
    })
    .await;
}
