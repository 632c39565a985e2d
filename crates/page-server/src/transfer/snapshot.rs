//! Writes snapshots of a worker's shards to the archive, with background reads of that worker.
//!
//! A snapshot only shortens a rebuild, since the archived log holds every record. So it is due only
//! once the log since the last one is as large as the database, and it yields to all other work
//! until it is overdue. That takes longer than a rated burst. Retention needs the snapshot, so a
//! lasting overload must not postpone it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_archive::{Archive, SnapshotWriter, StoredPage};
use surgepage_format::{PAGE_SIZE, Position, mix_bits};
use surgepage_protocol::WorkerId;
use surgepage_protocol::page_listing::PageListing;
use surgepage_protocol::shard::{ShardId, ShardMap, ShardSet};
use surgepage_worker::SnapshotPages;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::TransferError;
use super::archive_access::{
    check_log_epoch, find_verified_end, is_large_cluster, report_result, report_stall,
    wait_until_archived,
};
use crate::background_thread::spawn_background_thread;
use crate::server::Server;
use crate::worker::WorkerHandle;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(5);
const PAGES_PER_READ: usize = 32;
const PACING_INTERVAL: Duration = Duration::from_millis(10);

/// How often a worker checks whether the archive was replaced, and all workers together at most.
const IDENTITY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const CLUSTER_IDENTITY_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A short retention has this many checks, which also find the log that has expired.
const MIN_CHECKS_PER_RETENTION: u32 = 4;

/// How often a worker looks up its snapshots again, in case a manifest is lost.
const LOOKUPS_PER_RETENTION: u32 = 7;
const MAX_LOOKUP_INTERVAL: Duration = Duration::from_hours(1);

/// The rate of a snapshot while the log is idle.
const MIN_BYTES_PER_SECOND: f64 = 4e6;

/// A shard's first copy takes its snapshots. Another copy does so after this many intervals.
const STANDBY_INTERVAL_COUNT: u64 = 3;

/// A snapshot is overdue once it has been due for one in this many parts of an interval.
const GRACE_PERIODS_PER_INTERVAL: u64 = 4;

/// How long another copy leaves the first snapshot of a new archive to the first copy.
const STANDBY_DELAY: Duration = Duration::from_secs(15);

/// A shard that needs a snapshot.
#[derive(Clone, Copy)]
struct DueShard {
    shard: ShardId,
    /// From this received position on, the snapshot no longer waits for replay.
    deadline: Position,
}

struct Snapshotter {
    server: Arc<Server>,
    worker: WorkerHandle,
    main_runtime: Handle,
    min_distance_bytes: u64,
    check_interval: Duration,
    lookup_interval: Duration,
    last_lookup_time: Instant,
    /// Whether the store had pages when the process started. A shard without any snapshot is then
    /// due at once.
    has_old_pages: bool,
    /// The archive that the fields below describe.
    archive_id: Option<u128>,
    adoption_time: Instant,
    next_identity_check_time: Instant,
    /// See [`Archive::get_first_archived`]. Every shard, even an empty one, needs a snapshot that
    /// starts there or later.
    first_archived: Option<Position>,
    /// See [`Archive::find_retention_start`].
    retention_start: Position,
    /// The start of each shard's newest known snapshot.
    replay_starts: BTreeMap<ShardId, Position>,
    /// The shards that are known to depend on no unverified snapshot.
    verified_shards: BTreeSet<ShardId>,
}

/// Starts the thread for the snapshots of `worker`. Each worker has one, so that the least CPU time
/// of snapshots grows with the log that a server can take. The main thread calls it.
pub(crate) fn start_snapshots(server: Arc<Server>, worker: WorkerHandle) -> std::io::Result<()> {
    if server.config.archive.is_none() {
        return Ok(());
    }
    let (name, main_runtime) = (format!("snapshots-{}", worker.id.index), Handle::current());
    spawn_background_thread(&name, async || write_due_snapshots(server, worker, main_runtime).await)
}

async fn write_due_snapshots(server: Arc<Server>, worker: WorkerHandle, main_runtime: Handle) {
    let config = server.config.archive.as_ref().expect("the cluster has an archive");
    let min_distance_bytes = config.min_snapshot_distance.as_u64().max(1);
    let check_interval = IDENTITY_CHECK_INTERVAL.min(config.retention / MIN_CHECKS_PER_RETENTION);
    let lookup_interval = MAX_LOOKUP_INTERVAL.min(config.retention / LOOKUPS_PER_RETENTION);
    let has_old_pages = worker.get_status().await.stored_page_count > 0;
    let mut snapshotter = Snapshotter {
        server,
        worker,
        main_runtime,
        min_distance_bytes,
        check_interval,
        lookup_interval,
        last_lookup_time: Instant::now(),
        has_old_pages,
        archive_id: None,
        adoption_time: Instant::now(),
        next_identity_check_time: Instant::now(),
        first_archived: None,
        retention_start: Position(0),
        replay_starts: BTreeMap::new(),
        verified_shards: BTreeSet::new(),
    };
    let mut has_failed = false;
    loop {
        sleep(CHECK_INTERVAL).await;
        let result = snapshotter.run_pass().await;
        // Another worker's problem is not this one's to clear.
        if std::mem::replace(&mut has_failed, result.is_err()) || has_failed {
            report_result(&snapshotter.server, "snapshot_failing", &result);
        }
        if let Err(error) = result {
            tracing::warn!(worker = snapshotter.worker.id.index, %error, "a snapshot failed");
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns the log before the first snapshot of `worker`. In a large cluster it is spread evenly from
/// 0.5 to 1.5 intervals, and later snapshots keep that offset.
fn compute_first_interval(map: &ShardMap, worker: WorkerId, interval_bytes: u64) -> u64 {
    if !is_large_cluster(map) {
        return interval_bytes;
    }
    let hash = mix_bits(u64::from(worker.server.0) << 16 | u64::from(worker.index));
    interval_bytes.div_ceil(2) + ((u128::from(hash) * u128::from(interval_bytes)) >> 64) as u64
}

impl Snapshotter {
    async fn run_pass(&mut self) -> Result<(), TransferError> {
        let map = self.server.cluster.shard_map.borrow().clone();
        self.poll_archive_identity(&map).await;
        self.retake_unverified_snapshots(&map).await?;
        if self.last_lookup_time.elapsed() >= self.lookup_interval {
            self.last_lookup_time = Instant::now();
            self.replay_starts.clear();
        }
        let shards = self.list_due_shards(&map).await;
        if shards.is_empty() {
            return Ok(());
        }
        // An earlier process or another copy may have written newer snapshots.
        let archive = self.open_archive().await?;
        self.adopt_archive(&archive);
        let shards = ShardSet(shards.into_iter().map(|due| due.shard).collect());
        self.replay_starts.extend(archive.find_replay_starts(&shards).await?);
        let shards = self.list_due_shards(&map).await;
        self.write_snapshots(&archive, &map, shards).await
    }

    /// Runs `call` on the main thread, which has the connections of the server's client.
    async fn call_log<T: Send + 'static>(
        &self,
        call: impl Future<Output = Result<T, TransferError>> + Send + 'static,
    ) -> Result<T, TransferError> {
        self.main_runtime.spawn(call).await.map_err(|_| TransferError::Cancelled)?
    }

    /// Opens the archive, unless the log replicas use another one or refuse it.
    async fn open_archive(&self) -> Result<Archive, TransferError> {
        let server = self.server.clone();
        let archive = report_stall(&server, Archive::open(&server.config)).await?;
        self.call_log(async move { find_verified_end(&server, &archive).await.map(|_| archive) })
            .await
    }

    /// The log replicas report an archive that cannot be opened, so this only tries again later.
    async fn poll_archive_identity(&mut self, map: &ShardMap) {
        if Instant::now() < self.next_identity_check_time {
            return;
        }
        let server = self.server.clone();
        let poll_archive = async move {
            let archive = timeout(RETRY_DELAY, Archive::open(&server.config)).await.ok()?.ok()?;
            let start = timeout(RETRY_DELAY, archive.find_retention_start()).await;
            Some((archive, start.ok().and_then(Result::ok)))
        };
        // Each poll of a hung directory leaves a blocking thread, of which this runtime has few.
        if let Ok(Some((archive, start))) = self.main_runtime.spawn(poll_archive).await {
            self.adopt_archive(&archive);
            self.retention_start = start.unwrap_or(self.retention_start);
        }
        let worker_count: u32 =
            map.servers.iter().map(|server| u32::from(server.worker_count)).sum();
        self.next_identity_check_time = Instant::now()
            + self.check_interval.max(CLUSTER_IDENTITY_CHECK_INTERVAL * worker_count);
    }

    fn adopt_archive(&mut self, archive: &Archive) {
        let id = archive.get_id().as_u128();
        if self.archive_id.replace(id) != Some(id) {
            self.first_archived = archive.get_first_archived();
            (self.adoption_time, self.retention_start) = (Instant::now(), Position(0));
            self.replay_starts.clear();
        }
    }

    /// Writes the snapshots that release 0.1.x may have left incomplete. The first copy does so.
    async fn retake_unverified_snapshots(&mut self, map: &ShardMap) -> Result<(), TransferError> {
        let shards = (0..).map(ShardId).zip(&map.shards).filter(|(shard, copies)| {
            copies.serving.first() == Some(&self.worker.id) && !self.verified_shards.contains(shard)
        });
        let shards = ShardSet(shards.map(|(shard, _)| shard).collect());
        if shards.0.is_empty() {
            return Ok(());
        }
        let status = self.worker.get_status().await;
        // A worker without pages can have an unverified snapshot too, unless the log is empty.
        let may_have_snapshot =
            status.stored_page_count > 0 || status.received > self.server.config.start_position;
        if status.is_serving && status.ready_shard_count > 0 && may_have_snapshot {
            let archive = self.open_archive().await?;
            let unverified_shards = archive.list_unverified_shards(&shards).await?;
            // This pass precedes the regular ones, so it must not wait without a limit either.
            let deadline = status.received + self.min_distance_bytes;
            let due_shards =
                unverified_shards.into_iter().map(|shard| DueShard { shard, deadline });
            self.write_snapshots(&archive, map, due_shards.collect()).await?;
            self.verified_shards.extend(shards.0);
        }
        Ok(())
    }

    async fn write_snapshots(
        &mut self,
        archive: &Archive,
        map: &ShardMap,
        shards: Vec<DueShard>,
    ) -> Result<(), TransferError> {
        let mut shards = shards.into_iter().peekable();
        let first_copies =
            map.shards.iter().filter(|copies| copies.serving.first() == Some(&self.worker.id));
        let log_share = first_copies.count() as f64 / map.shards.len() as f64;
        while shards.peek().is_some() {
            let epoch = self.worker.get_log_epoch().await;
            let start = self.worker.get_received_position().await;
            let mut writer = SnapshotWriter::new(archive.clone(), start);
            let mut written_shards = Vec::new();
            let write_shards = async {
                while let Some(due) = shards.next_if(|_| !writer.is_full()) {
                    self.write_shard(&mut writer, due, log_share).await?;
                    written_shards.push(due.shard);
                }
                let end = self.worker.get_received_position().await;
                tracing::info!(worker = self.worker.id.index, %end, "a snapshot waits for the archived log");
                // A visible snapshot never holds a record that the archived log lacks. No later epoch
                // can drop what `epoch` has archived.
                let (server, archive) = (self.server.clone(), archive.clone());
                self.call_log(async move {
                    wait_until_archived(&server, &archive, end).await?;
                    let lineage = server.client.get_lineage().await?;
                    check_log_epoch(&server.client, epoch).await.map(|()| (end, lineage))
                })
                .await
            };
            let (end, lineage) = match write_shards.await {
                Ok(result) => result,
                Err(error) => {
                    report_stall(&self.server, writer.discard()).await;
                    return Err(error);
                }
            };
            report_stall(&self.server, writer.publish_from_log(end, &lineage)).await?;
            let shard_count = written_shards.len();
            tracing::info!(worker = self.worker.id.index, shard_count, %start, %end, "wrote a snapshot");
            self.replay_starts.extend(written_shards.into_iter().map(|shard| (shard, start)));
        }
        Ok(())
    }

    /// Returns the shards that need a snapshot, the one with the oldest snapshot first.
    async fn list_due_shards(&self, map: &ShardMap) -> Vec<DueShard> {
        let status = self.worker.get_status().await;
        if !status.is_serving
            || status.defers_to_archive
            || Some(status.received) < self.first_archived
        {
            return Vec::new();
        }
        let shard_bytes = status.stored_page_count * PAGE_SIZE as u64
            / u64::from(status.ready_shard_count.max(1));
        let database_bytes = shard_bytes * map.shards.len() as u64;
        // Only a newer snapshot lets expired log go, so a slow log gets one in each retention.
        let retained_bytes = status.received.bytes_since(self.retention_start).max(1);
        let has_expired_log = self.retention_start > self.server.config.start_position;
        let min_distance_bytes = if has_expired_log {
            self.min_distance_bytes.min(retained_bytes)
        } else {
            self.min_distance_bytes
        };
        let interval_bytes = min_distance_bytes.max(database_bytes);
        let first_interval_bytes = compute_first_interval(map, self.worker.id, interval_bytes);
        let mut due_shards = Vec::new();
        for (shard, copies) in (0..).map(ShardId).zip(&map.shards) {
            let interval_count = match copies.serving.iter().position(|id| *id == self.worker.id) {
                None => continue,
                Some(0) => 1,
                Some(_) => STANDBY_INTERVAL_COUNT,
            };
            let replay_start = self.replay_starts.get(&shard).copied();
            let log_start = self.server.config.start_position;
            let (start, interval_bytes) = match replay_start {
                Some(start) if start > log_start => (start, interval_bytes),
                _ => (log_start, first_interval_bytes),
            };
            let distance_bytes = status.received.bytes_since(start);
            let is_unrestorable = replay_start < self.first_archived;
            let is_urgent = match interval_count {
                1 => is_unrestorable || (replay_start.is_none() && self.has_old_pages),
                _ => is_unrestorable && self.adoption_time.elapsed() >= STANDBY_DELAY,
            };
            if is_urgent || distance_bytes / interval_bytes >= interval_count {
                let max_distance_bytes = interval_bytes
                    .saturating_mul(interval_count)
                    .saturating_add(interval_bytes / GRACE_PERIODS_PER_INTERVAL);
                let deadline = Position(start.0.saturating_add(max_distance_bytes));
                let deadline = if is_unrestorable { start } else { deadline };
                due_shards.push((replay_start, DueShard { shard, deadline }));
            }
        }
        due_shards.sort_by_key(|(replay_start, _)| *replay_start);
        due_shards.into_iter().map(|(_, due)| due).collect()
    }

    async fn write_shard(
        &self,
        writer: &mut SnapshotWriter,
        DueShard { shard, deadline }: DueShard,
        log_share: f64,
    ) -> Result<(), TransferError> {
        let (mut listing, mut previous_pages) = (PageListing::default(), Vec::new());
        while let Some(cursor) = listing.get_next_cursor() {
            let (position, list) = self.worker.list_pages(shard, cursor).await?;
            writer.write_pages(shard, position, &[]).await?;
            for page_ids in listing.add_part(list).chunks(PAGES_PER_READ) {
                self.wait_for_budget(page_ids.len(), log_share, deadline).await;
                let SnapshotPages { position, pages } =
                    self.worker.read_snapshot_pages(page_ids, previous_pages).await?;
                let pages: Vec<_> = pages
                    .into_iter()
                    .map(|(page_id, image)| StoredPage { page_id, image })
                    .collect();
                report_stall(&self.server, writer.write_pages(shard, position, &pages)).await?;
                previous_pages = pages;
            }
        }
        Ok(())
    }

    /// Paces the snapshot at `log_share` of the log's rate, so that all workers together write as
    /// many snapshot bytes as there is log, and a pass ends when the next one is due. Its
    /// share of the core may slow it further. Before `deadline`, it also waits for spare capacity.
    async fn wait_for_budget(&self, page_count: usize, log_share: f64, deadline: Position) {
        let byte_count = page_count * PAGE_SIZE;
        let (start_time, first_pace) = (Instant::now(), self.worker.get_snapshot_pace().await);
        let max_delay = Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        let mut delay = first_pace.pause_per_page * page_count as u32;
        loop {
            sleep(delay).await;
            let pace = self.worker.get_snapshot_pace().await;
            let budget_bytes = pace.received.bytes_since(first_pace.received) as f64 * log_share;
            delay = match max_delay.checked_sub(start_time.elapsed()) {
                Some(delay) if budget_bytes < byte_count as f64 => delay.min(PACING_INTERVAL),
                _ if (!pace.can_run || pace.is_in_burst) && pace.received < deadline => {
                    10 * PACING_INTERVAL
                }
                _ => return,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use surgepage_protocol::ServerId;
    use surgepage_protocol::shard::ServerEntry;

    use super::*;

    #[test]
    fn first_snapshots_of_4000_workers_are_spread_over_one_interval() {
        let build_entry = |id| ServerEntry {
            id: ServerId(id),
            address: String::new(),
            zone: None,
            worker_count: 4,
            is_draining: false,
        };
        let map = ShardMap { servers: (0..1000).map(build_entry).collect(), ..ShardMap::default() };
        let mut worker_counts = [0; 10];
        for number in 0..4000 {
            let worker = WorkerId { server: ServerId(number / 4), index: number as u16 % 4 };
            worker_counts[(compute_first_interval(&map, worker, 1000) as usize - 500) / 100] += 1;
        }
        assert!(worker_counts.iter().all(|count| (340..460).contains(count)), "{worker_counts:?}");
    }
}
