//! `version-1` is the data directory of a single replica of the first release, without trailing
//! zeros. It wrote `record-1` to `record-6` with a restart after each, and trimmed the first two.

use std::fs::{self, File};

use surgepage_client::{PageId, SavedBatch};
use surgepage_format::Position;
use surgepage_log::Limits;
use surgepage_protocol::ReplicaId;

use super::{LogCluster, append_batch};
use crate::harness::{encode_write, wait_until};

const REPLICA: ReplicaId = ReplicaId(0);

fn create_cluster() -> LogCluster {
    let cluster = LogCluster::create(1, |config| {
        config.cluster_id = "a1eba02d-50ab-4571-87ea-26a6ec7950ed".parse().unwrap();
        config.shard_count = 4;
    });
    let directory = cluster.get_data_directory(REPLICA);
    fs::create_dir(&directory).unwrap();
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/log_service/version-1");
    for entry in fs::read_dir(fixture).unwrap().map(Result::unwrap) {
        let path = directory.join(entry.file_name());
        fs::copy(entry.path(), &path).unwrap();
        if path.extension().is_some_and(|extension| extension == "segment") {
            let file = File::options().write(true).open(path).unwrap();
            file.set_len(Limits::default().segment_bytes as u64).unwrap();
        }
    }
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
    assert!(identity.unwrap().contains("format_version = 2"), "an earlier release would open it");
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
