//! The objects of an archive. Each case is read by an export without any node, and then by the
//! rebuild of a wiped page server.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use surgepage_archive::Archive;
use surgepage_client::{PageId, Position};
use surgepage_format::{PAGE_SIZE, mix_bits};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::ServerId;

use super::{Damage, Outcome, Row, Scenario, check_damage_table};
use crate::archive::wait_until_archived;
use crate::harness::{TestCluster, create_directory, encode_write, wait_until};

/// Records change only the first half, so the second half exists only in snapshots.
const PAGE_COUNT: usize = 16;
const SNAPSHOT_DISTANCE: ByteSize = ByteSize::kib(256);

struct ArchiveScenario {
    cluster: TestCluster,
    /// The contents of file 1 at `end`.
    contents: Vec<u8>,
    end: Position,
}

fn is_under(path: &Path, directory: &str) -> bool {
    path.to_str().unwrap().contains(&format!("/archive/{directory}/"))
}

impl ArchiveScenario {
    /// Appends records, and waits until they are archived.
    async fn append_records(&mut self, record_count: u64) {
        let (client, mut batch) = (self.cluster.connect(), Vec::new());
        let seed = self.cluster.get_config().cluster_id.as_u64_pair().0 ^ self.end.0;
        for key in (0..record_count).map(|index| mix_bits(seed ^ index << 32) as usize) {
            let (block, offset) = (key % (PAGE_COUNT / 2), (key >> 8) % 4096);
            let data = [(key >> 32) as u8; 4000];
            batch.extend(encode_write(PageId::new(1, block as u32), offset as u16, &data));
            self.contents[block * PAGE_SIZE + offset..][..data.len()].copy_from_slice(&data);
        }
        self.end = client.open_writer().await.unwrap().append(batch).await.unwrap().end;
        wait_until_archived(&client, self.end).await;
    }

    /// Returns the error of an export, or asserts that its pages are right.
    fn export_pages(&self) -> Result<(), String> {
        let (directory, position) = (create_directory(), self.end.to_string());
        let path = directory.path().to_str().unwrap();
        let output =
            self.cluster.run_command(&["export", "--output", path, "--position", &position]);
        if output.exit_code != Some(0) {
            return Err(output.stderr);
        }
        assert!(fs::read(directory.path().join("1")).unwrap() == self.contents);
        Ok(())
    }

    /// Returns the first problem of a rebuild that names one of `causes`, or asserts that its pages are right.
    async fn rebuild_pages(&self, causes: &[&str]) -> Result<(), String> {
        self.cluster.wipe(NodeId::PageServer(ServerId(0))).unwrap();
        self.cluster.start_all().unwrap();
        let client = self.cluster.connect();
        let find_problem = async || {
            let mut problems = client.get_cluster_status().await.problems.into_iter();
            problems.find(|entry| causes.iter().any(|cause| entry.problem.cause.contains(cause)))
        };
        let page_ids = Vec::from_iter((0..PAGE_COUNT as u32).map(|block| PageId::new(1, block)));
        let compare_pages = async || {
            let pages = client.get_pages(&page_ids, self.end).await?;
            let pages = pages.iter().map(|page| page.as_deref().unwrap());
            assert!(pages.eq(self.contents.chunks(PAGE_SIZE)));
            anyhow::Ok(())
        };
        let is_loaded = async || {
            let servers = client.get_cluster_status().await.page_servers;
            let worker = servers.first()?.status.as_ref()?.workers.first()?;
            (worker.loading_shard_count == 0 && worker.stored_page_count > 0).then_some(())
        };
        let read_before_and_after_load = async {
            // Until the load, the archive answers. It may refuse only if the load fails too.
            let early_result = compare_pages().await;
            wait_until("the shard is loaded", is_loaded).await;
            early_result.and(compare_pages().await).unwrap()
        };
        tokio::select! {
            entry = wait_until("a node reports a problem", find_problem) => Err(entry.to_string()),
            () = read_before_and_after_load => Ok(()),
        }
    }

    /// Reads the objects that hold no pages.
    async fn read_other_objects(&self) -> anyhow::Result<()> {
        let archive = Archive::open(self.cluster.get_config()).await?;
        let name = self.end.to_string();
        let contents = archive.get_object(&name).await?;
        assert_eq!(contents.ok_or_else(|| anyhow::anyhow!("get_object lacks {name}"))?, name);
        archive.put_object(&name, name.clone().into()).await?;
        Ok(archive.delete_expired(&mut Duration::default().into(), Position(0)).await?)
    }
}

impl Scenario for ArchiveScenario {
    const ROWS: &[Row] = &[
        Row { causes: &["cluster_id"], ..Row::new("identity", |path| path.ends_with("identity")) },
        Row::new("import-complete", |path| path.ends_with("import-complete")),
        Row::new("owners", |path| is_under(path, "owners")),
        Row::new("log-start", |path| path.ends_with("log-start")),
        Row::new("ages", |path| path.ends_with("ages")),
        Row::new("ages-current", |path| path.ends_with("ages-current")),
        Row::new("retention-start", |path| is_under(path, "retention-start")),
        Row::new("index roots", |path| is_under(path, "page-index/roots")),
        Row::new("index packs", |path| is_under(path, "page-index/packs")),
        Row::new("pins", |path| is_under(path, "pins")),
        Row::new("named objects", |path| is_under(path, "objects")),
        Row::new("object index", |path| is_under(path, "object-index")),
        Row::new("packs", |path| is_under(path, "packs")),
        Row {
            causes: &["under manifests/"],
            ..Row::new("manifests", |path| is_under(path, "manifests"))
        },
        Row {
            causes: &["the end of the archived log"],
            ..Row::new("all segments", |path| is_under(path, "log"))
        },
        Row {
            select_files: |paths| vec![paths[paths.len() - 2].clone()],
            causes: &["under log/"],
            ..Row::new("middle segment", |path| is_under(path, "log"))
        },
    ];

    fn create() -> Self {
        let layout =
            ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
        let cluster = TestCluster::create(layout, |config| {
            (config.shard_count, config.history) = (1, Duration::from_secs(1));
            let archive = config.archive.as_mut().unwrap();
            archive.upload_interval = Duration::from_millis(100);
            archive.min_snapshot_distance = SNAPSHOT_DISTANCE;
        });
        let (directory, contents) = (create_directory(), vec![7; PAGE_COUNT * PAGE_SIZE]);
        fs::write(directory.path().join("1"), &contents).unwrap();
        cluster.run_command(&["import", directory.path().to_str().unwrap()]).expect_success();
        Self { cluster, contents, end: Position(0) }
    }

    fn get_cluster(&self) -> &TestCluster {
        &self.cluster
    }

    fn get_directory(&self) -> PathBuf {
        self.cluster.directory.path().join("archive")
    }

    async fn write_data(&mut self) {
        self.cluster.start_and_wait().await;
        self.append_records(100).await;
        let archive = Archive::open(self.cluster.get_config()).await.unwrap();
        wait_until("a snapshot has replaced the log", async || {
            archive.delete_expired(&mut Duration::from_hours(23).into(), self.end).await.unwrap();
            (archive.read_log_start().await.unwrap() == self.end).then_some(())
        })
        .await;
        for _ in 0..3 {
            self.append_records(2).await;
        }
        archive.set_log_pin("engine", Position::MAX).await.unwrap();
        archive.put_object(&self.end.to_string(), self.end.to_string().into()).await.unwrap();
        wait_until("the index holds the log", async || {
            let runs = archive.list_runs().await.unwrap();
            runs.iter().any(|run| run.range.end == self.end).then_some(())
        })
        .await;
        let client = self.cluster.connect();
        wait_until("a rebuild needs every segment", async || {
            (client.get_cluster_status().await.find_leader()?.horizon == self.end).then_some(())
        })
        .await;
    }

    async fn observe_outcome(&self, row: &Row, _: Damage) -> Outcome {
        let results = [
            self.export_pages(),
            self.rebuild_pages(&[row.causes, &[row.name]].concat()).await,
            self.read_other_objects().await.map_err(|error| error.to_string()),
        ];
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        if errors.is_empty() { Outcome::Repaired } else { Outcome::Refused(errors.join(" | ")) }
    }
}

#[tokio::test]
async fn damaged_archive_object_is_repaired_or_refused() {
    check_damage_table::<ArchiveScenario>().await;
}
