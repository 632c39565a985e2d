//! A parent, its branch and that branch's branch, under faults and retention passes.
//!
//! `SURGEPAGE_GENERATION_SEED` selects other records and another order of the faults.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use fastrand::Rng;
use surgepage_archive::Archive;
use surgepage_checker::history::{Append, Batch, History, Outcome, Part, Read};
use surgepage_checker::{check_history, compute_digest};
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, ClientError, ClusterConfig, FileId, PageId, Position, Writer};
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::ServiceError;
use tokio::time::sleep;

use super::{PAGE_SERVERS, shorten_intervals};
use crate::harness::{TestCluster, wait_until};

const FILES: [u128; 2] = [1, 2];
const BLOCK_COUNT: u32 = 150;

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillPageServer,
    PausePageServer,
    WipePageServers,
    KillLeader,
    PauseLeader,
    KillAll,
}

const FAULTS: [Fault; 6] = [
    Fault::KillPageServer,
    Fault::PausePageServer,
    Fault::WipePageServers,
    Fault::KillLeader,
    Fault::PauseLeader,
    Fault::KillAll,
];

/// The log of a cluster, from the start of its first ancestor.
#[derive(Clone, Default)]
struct Log {
    /// Each with the file sizes after it.
    appends: Vec<(Append, [u64; 2])>,
    present_pages: BTreeSet<PageId>,
    end: Position,
}

impl Log {
    async fn append_batches(&mut self, writer: &Writer, random: &mut Rng, batch_count: usize) {
        for _ in 0..batch_count {
            let mut batch = Vec::new();
            for _ in 0..40 {
                // Low blocks are more frequent, so a truncated page can stay absent for long.
                let block = random.u32(..BLOCK_COUNT).min(random.u32(..BLOCK_COUNT));
                let page_id = PageId::new(FILES[random.usize(..FILES.len())], block);
                let (key, value) = (random.u64(..), [random.u8(..); 600]);
                let operation = if random.u32(..300) == 0 {
                    self.present_pages.retain(|id| id.file != page_id.file || id.block < block);
                    Operation::Truncate
                } else {
                    self.present_pages.insert(page_id);
                    Operation::InsertOrSplit { key, value: &value }
                };
                encode_record(&mut batch, page_id, operation).unwrap();
            }
            let appended = writer.append(batch.clone()).await.unwrap();
            assert_eq!(appended.start, self.end);
            self.end = appended.end;
            let (start, end, batch) = (appended.start.0, appended.end.0, Batch::Bytes(batch));
            let sizes = FILES.map(|file| {
                let last = self.present_pages.iter().rfind(|id| id.file == FileId(file));
                last.map_or(0, |last| u64::from(last.block) + 1)
            });
            self.appends.push((Append { client: 0, sent_micros: None, start, end, batch }, sizes));
        }
    }
}

struct Generation {
    name: &'static str,
    cluster: TestCluster,
    client: Client,
    log: Log,
    random: Rng,
}

fn shorten_retention(config: &mut ClusterConfig) {
    shorten_intervals(config);
    config.archive.as_mut().unwrap().retention = Duration::from_secs(3);
}

fn count_files(directory: &Path) -> usize {
    let paths = fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.map(|path| if path.is_dir() { count_files(&path) } else { 1 }).sum()
}

impl Generation {
    fn new(name: &'static str, cluster: TestCluster, log: Log, random: Rng) -> Self {
        Self { name, client: cluster.connect(), cluster, log, random }
    }

    /// Branches at the end of the log, and starts the branch while this cluster is down.
    async fn create_branch(&mut self, name: &'static str, shard_count: &str) -> Self {
        self.append_batches(10).await;
        let mut cluster = TestCluster::create(ClusterLayout::default(), shorten_retention);
        let (position, path) = (self.log.end.to_string(), cluster.get_config_path());
        let (options, target) =
            (["--position", &position, "--shard-count", shard_count], path.to_str().unwrap());
        let arguments = [&["branch", "create", "--target", target], &options[..]].concat();
        self.cluster.run_command(&arguments).expect_success();
        self.cluster.kill_all();
        cluster.update_config(|stale| *stale = ClusterConfig::load(&path).unwrap()).unwrap();
        cluster.start_and_wait().await;
        let branch = Self::new(name, cluster, self.log.clone(), self.random.fork());
        branch.check_position(branch.log.end).await.unwrap();
        self.cluster.start_and_wait().await;
        branch
    }

    async fn append_batches(&mut self, batch_count: usize) {
        let writer = self.client.open_writer().await.unwrap();
        self.log.append_batches(&writer, &mut self.random, batch_count).await;
    }

    async fn open_archive(&self) -> Archive {
        Archive::open(self.cluster.get_config()).await.unwrap()
    }

    /// Checks every page at `position`, and the file sizes if a batch ends there.
    async fn check_position(&self, position: Position) -> Result<(), ClientError> {
        let list_pages = |file| (0..BLOCK_COUNT).map(move |block| PageId::new(file, block));
        let page_ids = Vec::from_iter(FILES.into_iter().flat_map(list_pages));
        let pages = self.client.get_pages(&page_ids, position).await?;
        let mut history = History::default();
        for (append, sizes) in &self.log.appends {
            history.add_append(append.clone()).unwrap();
            for (file, size) in FILES.into_iter().zip(sizes).filter(|_| append.end == position.0) {
                let actual = self.client.get_file_size(FileId(file), position).await?;
                assert_eq!(actual, *size, "{}: the size of file {file} at {position}", self.name);
            }
        }
        for (PageId { file, block }, page) in page_ids.into_iter().zip(pages) {
            let read = Read {
                client: 1,
                file_index: history.intern_file(file.0),
                block,
                position: position.0,
                answered_micros: 0,
                duration_micros: 0,
                outcome: page.map_or(Outcome::Absent, |page| Outcome::Page(compute_digest(&page))),
            };
            history.reads.push(read);
        }
        let verdict = check_history(history, Part::WHOLE);
        assert!(verdict.is_correct(), "{} at {position}: {verdict:?}", self.name);
        assert_eq!(verdict.reads_checked, FILES.len() as u64 * u64::from(BLOCK_COUNT));
        Ok(())
    }

    /// Like [`Self::check_position`], but retention may have passed `position`.
    async fn check_expiring_position(&self, position: Position) {
        match self.check_position(position).await {
            Err(ClientError::Service(ServiceError::TooOld { oldest_readable, .. })) => {
                assert!((position + 1..=self.log.end).contains(&oldest_readable), "{}", self.name)
            }
            result => result.unwrap_or_else(|error| panic!("{} at {position}: {error}", self.name)),
        }
    }

    /// Checks the end, the oldest position that retention keeps, and a random one, which may be an
    /// ancestor's.
    async fn check_positions(&mut self) {
        let retention_start = self.open_archive().await.find_retention_start().await.unwrap();
        self.check_position(self.log.end).await.unwrap();
        self.check_expiring_position(retention_start).await;
        let (append, _) = &self.log.appends[self.random.usize(..self.log.appends.len())];
        self.check_expiring_position(Position(append.end)).await;
    }

    /// Appends through each fault, and reads before the cluster has recovered.
    async fn run_faults(&mut self) {
        let mut faults = FAULTS;
        self.random.shuffle(&mut faults);
        for fault in faults {
            eprintln!("{}: {fault:?} at {}", self.name, self.log.end);
            let (cluster, writer) = (&self.cluster, self.client.open_writer().await.unwrap());
            let (leader, server) =
                (cluster.find_leader().await, PAGE_SERVERS[self.random.usize(..2)]);
            let [delay, duration] =
                [30, 1000].map(|end| Duration::from_millis(self.random.u64(..end)));
            let inject_fault = async {
                sleep(delay).await;
                match fault {
                    Fault::KillPageServer => cluster.kill(server),
                    Fault::PausePageServer => cluster.pause(server),
                    Fault::WipePageServers => {
                        PAGE_SERVERS.into_iter().for_each(|node| cluster.wipe(node).unwrap())
                    }
                    Fault::KillLeader => cluster.kill(leader),
                    Fault::PauseLeader => cluster.pause(leader),
                    Fault::KillAll => cluster.kill_all(),
                }
                sleep(duration).await;
                cluster.start_all().unwrap();
                [leader, server].into_iter().for_each(|node| cluster.resume(node));
            };
            tokio::join!(self.log.append_batches(&writer, &mut self.random, 30), inject_fault);
            self.check_positions().await;
            self.cluster.start_and_wait().await;
        }
    }

    /// Appends until retention has deleted the log that follows `position`.
    async fn expire_position(&mut self, position: Position) {
        let archive = self.open_archive().await;
        wait_until(&format!("{} has expired {position}", self.name), async || {
            self.append_batches(4).await;
            sleep(Duration::from_millis(100)).await;
            (archive.read_log_start().await.unwrap() > position + (1 << 20)).then_some(())
        })
        .await
    }

    /// Returns how many segments, snapshots and runs only serve positions up to `position`.
    async fn count_objects_before(&self, position: Position) -> usize {
        let archive = self.open_archive().await;
        let runs = archive.list_runs().await.unwrap();
        let manifests = fs::read_dir(self.cluster.directory.path().join("archive/manifests"));
        let is_old = |entry: &fs::DirEntry| {
            let end = u64::from_str_radix(&entry.file_name().to_str().unwrap()[..16], 16);
            end.unwrap() <= position.0
        };
        archive.list_segments_before(position).await.unwrap().len()
            + runs.iter().filter(|run| run.range.end <= position).count()
            + manifests.unwrap().map(Result::unwrap).filter(is_old).count()
    }

    async fn wait_until_pinned_objects_are_deleted(&self, position: Position) {
        wait_until(&format!("{} has freed its pinned objects", self.name), async || {
            (self.count_objects_before(position).await == 0).then_some(())
        })
        .await
    }
}

#[tokio::test]
async fn three_generations_stay_exact_under_faults_and_a_deletion_frees_their_space() {
    let seed = std::env::var("SURGEPAGE_GENERATION_SEED").map_or(0, |text| text.parse().unwrap());
    let cluster = TestCluster::start_with(ClusterLayout::default(), shorten_retention).await;
    let mut parent = Generation::new("parent", cluster, Log::default(), Rng::with_seed(seed));
    parent.expire_position(Position(0)).await;
    let mut child = parent.create_branch("child", "5").await;
    let child_start = child.log.end;
    child.append_batches(40).await;
    let earlier_position = child.log.end;
    let mut grandchild = child.create_branch("grandchild", "23").await;
    let grandchild_start = grandchild.log.end;
    // These are read at the requested position, not at the branch's.
    for position in [child_start, earlier_position] {
        grandchild.check_position(position).await.unwrap();
    }
    tokio::join!(parent.run_faults(), child.run_faults(), grandchild.run_faults());

    // Stopped branches keep their pins, also through a restart of the parent.
    [&parent, &child, &grandchild].into_iter().for_each(|stopped| stopped.cluster.kill_all());
    parent.cluster.start_and_wait().await;
    parent.expire_position(child_start).await;
    assert!(parent.count_objects_before(child_start).await > 0);
    for branch in [&mut grandchild, &mut child] {
        branch.cluster.start_and_wait().await;
        branch.check_position(child_start).await.unwrap();
        branch.check_positions().await;
    }

    // Only a detached branch expires its own log.
    child.cluster.run_command(&["branch", "detach"]).expect_success();
    parent.wait_until_pinned_objects_are_deleted(child_start).await;
    tokio::join!(child.run_faults(), grandchild.check_positions());
    child.expire_position(grandchild_start).await;
    grandchild.run_faults().await;
    grandchild.check_position(grandchild_start).await.unwrap();

    assert!(child.count_objects_before(grandchild_start).await > 0);
    grandchild.cluster.kill_all();
    grandchild.cluster.run_command(&["branch", "delete"]).expect_success();
    assert_eq!(count_files(&grandchild.cluster.directory.path().join("archive")), 0);
    child.wait_until_pinned_objects_are_deleted(grandchild_start).await;
    tokio::join!(parent.check_positions(), child.check_positions());
}
