//! Compares the surviving log with the archive and the page servers, before a forced recovery.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use futures_util::future::join_all;
use surgepage_archive::{Archive, ArchiveError};
use surgepage_client::{Client, ClusterConfig};
use surgepage_config::PageServerConfig;
use surgepage_format::{Position, compute_checksum};
use surgepage_log::{Limits, ReplicaLog, WorkerLog};
use surgepage_page_server::has_complete_log;
use surgepage_protocol::control::log::{
    ComputeLogChecksum, GetLoggedShardMap, GetReplicaStatus, GetStoredLineages, ReplicaStatus,
    VerifyEntries,
};
use surgepage_protocol::control::page_server::{
    GetServerStatus, GetStoredShardMap, ServerStatus, UNVERIFIED_PROBLEM,
};
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::shard::{ServerEntry, ShardMap};
use surgepage_protocol::{NodeId, ServerId, WorkerId};
use surgepage_transport::{Connection, Connector, Endpoint};
use tokio::time::timeout;

use crate::record_format::create_record_format;
use crate::transfer::build_reconstruct_options;

/// A running replica reports a missing archive within this time.
const ARCHIVE_REPORT_TIMEOUT: Duration = Duration::from_secs(12);

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Refuses to reuse positions that hold other records in the archive, and to continue a log that
/// cannot own it. Returns the archive, unless the cluster has none, or neither this process nor
/// `survivor` finds it.
pub async fn check_archive(
    client: &Client,
    ReplicaLog { status: survivor, lineage }: &ReplicaLog,
) -> anyhow::Result<Option<Archive>> {
    let (config, log_end) = (client.get_config(), survivor.log_end);
    if config.archive.is_none() {
        return Ok(None);
    }
    let archive = match Archive::open(config).await {
        Err(ArchiveError::NotCreated { url }) => {
            confirm_missing_archive(client, survivor, &url).await?;
            return Ok(None);
        }
        result => result?,
    };
    let archived = archive.find_last_segment_end().await?;
    ensure!(
        archived <= log_end,
        "the archive's log ends at {archived}, after the surviving log's end {log_end}; use \
         `surgepage restore` instead"
    );
    let mut start = survivor.saved.max(archive.read_log_start().await?);
    for segment in archive.list_segments_before(Position::MAX).await? {
        let end = segment.range.end;
        if end <= start {
            continue;
        }
        start = start.max(segment.range.start);
        let batches = archive.read_segment(segment).await?;
        let batches = batches.into_iter().filter(|batch| batch.get_end() > start);
        let checksum = compute_checksum(&Vec::from_iter(batches.map(|batch| batch.bytes)).concat());
        let request = ComputeLogChecksum { start, end };
        ensure!(
            client.call_replica(survivor.id, &request).await? == Some(checksum),
            "the archive's log differs from the surviving log between {start} and {end}; use \
             `surgepage restore` instead"
        );
        start = end;
    }
    let owner_epoch = archive.read_owner_epoch().await?;
    ensure!(
        lineage.includes_epoch(owner_epoch) || survivor.last_index == 0,
        "the archive belongs to epoch {owner_epoch}, which the log of replica {} lacks; put back a \
         disk of that epoch, or use `surgepage restore`. To continue this log instead, configure a \
         new archive url, restart the replicas, and run `surgepage archive create` first",
        survivor.id
    );
    Ok(Some(archive))
}

/// Fails unless `survivor` also finds no archive. Any other error of its archive proves no loss.
async fn confirm_missing_archive(
    client: &Client,
    survivor: &ReplicaStatus,
    url: &str,
) -> anyhow::Result<()> {
    let start_time = Instant::now();
    // A log that never had a writer waits for its archive without an error.
    while survivor.log_end > client.get_config().start_position {
        let status = client.call_replica(survivor.id, &GetReplicaStatus {}).await?;
        let Some(archive) = status.archive else { break };
        if archive.is_missing {
            break;
        }
        let finding = archive.error.map_or("does".to_owned(), |error| format!("reports: {error}"));
        ensure!(
            start_time.elapsed() < ARCHIVE_REPORT_TIMEOUT,
            "this command finds no archive at {url}, but log replica {} {finding}; run it where the \
             archive is mounted",
            survivor.id
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Fails unless `archive` and the log of `survivor` can rebuild every shard. It reads the archive.
async fn check_rebuild(
    config: &ClusterConfig,
    archive: Option<&Archive>,
    survivor: &ReplicaStatus,
) -> anyhow::Result<()> {
    let Some(archive) = archive else {
        ensure!(
            has_complete_log(config, survivor),
            "there is no archive, and the log is trimmed, or may lack imported pages because \
             is_imported is not false"
        );
        // The survivor can apply its trim limit whenever it starts a segment, as after a restart.
        ensure!(
            survivor.trim_limit.bytes_since(config.start_position)
                < Limits::default().segment_bytes as u64,
            "there is no archive, and the log may be trimmed up to position {} at any time",
            survivor.trim_limit
        );
        return Ok(());
    };
    let range = archive.find_restorable_range().await?;
    let end = range.newest;
    ensure!(end >= survivor.trimmed, "the archive ends at {end}, before the log's start");
    let build_options = || build_reconstruct_options(config, &std::env::temp_dir());
    archive.verify_all_shards(end..=end, build_options()?).await?;
    // A rebuild starts at the horizon. The survivor's may be outdated, and so may have expired.
    let mut oldest = range.oldest.unwrap_or(end);
    if archive.get_first_archived().is_none() {
        oldest = oldest.min(archive.find_retention_start().await?);
    }
    let start = survivor.horizon.max(oldest).max(config.start_position);
    if start < end
        && let Err(error) = archive.verify_all_shards(start..=end, build_options()?).await
    {
        bail!(
            "the archive has the newest pages, but a rebuild fails until the horizon, now {start}, \
             has passed a later snapshot: {error}"
        );
    }
    // The horizon passes each later snapshot, which is then the base of a rebuild.
    archive.verify_snapshots_after(start).await.map_err(|error| {
        anyhow!(
            "the archive has the newest pages, but a rebuild can fail until you move the manifest \
             of a damaged snapshot out of it: {error}"
        )
    })
}

/// Reads the retained log of `survivor`, which the other replicas and every rebuild must copy.
async fn verify_surviving_log(client: &Client, survivor: &ReplicaStatus) -> anyhow::Result<()> {
    let (id, mut after_index) = (survivor.id, 0);
    loop {
        match client.call_replica(id, &VerifyEntries { after_index }).await {
            Ok(last_index) if last_index > after_index => after_index = last_index,
            Ok(_) => return Ok(()),
            Err(error) => bail!(
                "log replica {id} cannot read its log after entry {after_index} ({error}); keep \
                 the page servers' files, which may be the last copies, and put back a lost log disk"
            ),
        }
    }
}

/// Checks every page server, and returns the newest shard map that one of them has followed.
/// `archive` is the result of [`check_archive`], and no record up to `intact_end` is lost.
///
/// It asks the servers of `cluster.toml`, since the surviving log may not name the newest ones. Only
/// a server that is not in that map may be down.
pub async fn check_page_servers(
    client: &Client,
    ReplicaLog { status: survivor, lineage }: &ReplicaLog,
    intact_end: Position,
    archive: Option<&Archive>,
    are_old_servers_stopped: bool,
) -> anyhow::Result<Option<ShardMap>> {
    let (mut maps, mut failures) = (Vec::new(), Vec::new());
    let (mut conflicts, mut matching_servers) = (Vec::new(), Vec::new());
    for server in &client.get_config().page_servers {
        match query_page_server(client, server).await? {
            Ok((status, map)) => {
                match find_conflict(&status, survivor.log_end, lineage) {
                    Some(conflict) => conflicts.push(conflict),
                    None if status
                        .problems
                        .iter()
                        .any(|entry| entry.kind == UNVERIFIED_PROBLEM) =>
                    {
                        eprintln!(
                            "page server {} counts as no copy: its store of release 0.1.0 is \
                             unconfirmed ({UNVERIFIED_PROBLEM})",
                            server.id
                        )
                    }
                    None => matching_servers.push(status),
                }
                maps.extend(map);
            }
            Err(error) => failures.push((server.id, error)),
        }
    }
    let newest_map = maps.into_iter().max_by_key(|map| map.version);
    let logged_map = client.call_replica(survivor.id, &GetLoggedShardMap {}).await;
    let logged_map = logged_map.with_context(|| {
        format!(
            "cannot read the shard map of log replica {}, which must run this release",
            survivor.id
        )
    })?;
    let known_map = logged_map.iter().chain(&newest_map).max_by_key(|map| map.version);
    for (id, error) in failures {
        // The surviving log alone may be from before the server was added.
        let is_removed =
            newest_map.is_some() && known_map.is_some_and(|map| map.find_server(id).is_none());
        ensure!(is_removed, "page server {id} must be running: {error}");
        eprintln!("page server {id} does not answer, and is not in the shard map; ignoring it");
    }
    for server in newest_map.iter().flat_map(|map| &map.servers) {
        let node = client.get_config().find_node(NodeId::PageServer(server.id));
        node.map_err(|error| anyhow!("{error}, which is in the shard map"))?;
    }
    if !are_old_servers_stopped {
        let map = known_map.context(
            "no node has a shard map, so page servers at other addresses may hold later records; \
             put back a disk that has one, or stop them for good and add \
             --old-page-servers-are-stopped",
        )?;
        conflicts.extend(find_old_process_conflicts(client, map, survivor.log_end, lineage).await?);
    }
    ensure!(
        survivor.last_index > 0,
        "every log replica is empty, so there is no log to continue; keep the page servers' files, \
         and mount or put back a log disk, or use `surgepage restore`"
    );
    let Some(conflict) = conflicts.first() else { return Ok(newest_map) };
    if !newest_map.is_some_and(|map| has_every_shard(&matching_servers, &map, survivor.trimmed)) {
        if archive.is_some()
            && let Err(error) = create_record_format(client.get_config())
        {
            bail!(
                "{conflict}, and this binary cannot check that the archive can rebuild every \
                 shard: {error}"
            );
        }
        if let Err(error) = check_rebuild(client.get_config(), archive, survivor).await {
            bail!(
                "{conflict}, and no archive, log or other copy can rebuild every shard ({error}); \
                 keep the page servers' files, which are the last copies, and put back a lost log \
                 disk or the archive"
            );
        }
    }
    verify_surviving_log(client, survivor)
        .await
        .map_err(|error| anyhow!("{conflict}, and {error}"))?;
    bail!(
        "{conflict}. Records saved after position {intact_end} are lost, unless you put back a lost \
         log disk. To continue without them, keep the server's files, and restart it on an empty data directory first"
    )
}

/// Returns what the workers of the page servers that answer have of the log.
pub async fn read_worker_logs(client: &Client) -> Vec<WorkerLog> {
    let read_logs = async |server: &PageServerConfig| {
        let (status, mut connection) = query_status_at(client, server.id, &server.address).await?;
        let lineages =
            timeout(client.get_timeout(), connection.call(&GetStoredLineages {})).await??;
        let logs = status.workers.into_iter().zip(lineages).filter_map(|(worker, lineage)| {
            // A worker without an origin has skipped to its position.
            let received = worker.received_origin.map_or(Position(0), |_| worker.received);
            Some(WorkerLog { received, lineage: lineage? })
        });
        anyhow::Ok(Vec::from_iter(logs))
    };
    let results = join_all(client.get_config().page_servers.iter().map(read_logs)).await;
    results.into_iter().flatten().flatten().collect()
}

/// Returns the status and the stored shard map of `server`. The inner error means that it gave no status.
///
/// The client routes by the shard map, which cannot change without a leader. So if `server` does not
/// answer at the map's address, this queries the configured one, where a replacement may run.
async fn query_page_server(
    client: &Client,
    server: &PageServerConfig,
) -> anyhow::Result<anyhow::Result<(ServerStatus, Option<ShardMap>)>> {
    let worker = WorkerId { server: server.id, index: 0 };
    let routing_error = match client.call_worker(worker, &GetServerStatus {}).await {
        Ok(status) => {
            return Ok(Ok((status, client.call_worker(worker, &GetStoredShardMap {}).await?)));
        }
        Err(error) => error,
    };
    match query_status_at(client, server.id, &server.address).await {
        Ok((status, mut connection)) => {
            let map =
                timeout(client.get_timeout(), connection.call(&GetStoredShardMap {})).await??;
            Ok(Ok((status, map)))
        }
        Err(error) => Ok(Err(anyhow!(
            "{routing_error}; at its configured address {}: {error}",
            server.address
        ))),
    }
}

pub async fn query_status_at(
    client: &Client,
    server: ServerId,
    address: &str,
) -> anyhow::Result<(ServerStatus, Connection)> {
    let connector = Connector::new(client.get_config())?;
    let get_status = async {
        let endpoint = Endpoint::Worker(WorkerId { server, index: 0 });
        let mut connection = connector.connect(address, endpoint).await?;
        anyhow::Ok((connection.call(&GetServerStatus {}).await?, connection))
    };
    timeout(client.get_timeout(), get_status).await?
}

/// Returns the conflicts of the processes at those addresses of `map` that `cluster.toml` lacks.
/// It fails if one does not answer, since that may be paused or cut off.
async fn find_old_process_conflicts(
    client: &Client,
    map: &ShardMap,
    log_end: Position,
    lineage: &Lineage,
) -> anyhow::Result<Vec<String>> {
    let mut conflicts = Vec::new();
    for ServerEntry { id, address, .. } in &map.servers {
        let node = client.get_config().find_node(NodeId::PageServer(*id));
        if !node.is_ok_and(|node| node.address == address) {
            let (status, _) = query_status_at(client, *id, address).await.map_err(|error| {
                anyhow!(
                    "the old process of page server {id} at {address} may hold later records: \
                     {error}; make it reachable, or stop it for good and add \
                     --old-page-servers-are-stopped"
                )
            })?;
            let conflict = find_conflict(&status, log_end, lineage);
            conflicts.extend(conflict.map(|conflict| format!("at {address}, {conflict}")));
        }
    }
    Ok(conflicts)
}

/// Describes the records of a page server that the log with `lineage`, which ends at `log_end`, lacks.
pub fn find_conflict(
    ServerStatus { id, workers, .. }: &ServerStatus,
    log_end: Position,
    lineage: &Lineage,
) -> Option<String> {
    let received = workers.iter().map(|worker| worker.received).max().unwrap_or_default();
    if received > log_end {
        return Some(format!(
            "page server {id} has received position {received}, after the surviving log's end \
             {log_end}"
        ));
    }
    let is_prefix = workers.iter().all(|worker| {
        (worker.received_origin)
            .is_none_or(|origin| lineage.contains_history(worker.received, origin))
    });
    (!is_prefix).then(|| {
        format!("page server {id} has records that differ from the end of the surviving log")
    })
}

/// Returns whether `servers` hold a complete copy of every shard of `map`, which the log after
/// `trimmed` can continue.
pub fn has_every_shard(servers: &[ServerStatus], map: &ShardMap, trimmed: Position) -> bool {
    let mut shard_counts = BTreeMap::<WorkerId, u32>::new();
    for worker in map.shards.iter().flat_map(|copies| copies.serving.iter().chain(&copies.loading))
    {
        *shard_counts.entry(*worker).or_default() += 1;
    }
    let is_complete = |worker: &WorkerId| {
        let server = servers.iter().find(|server| server.id == worker.server);
        server.and_then(|server| server.workers.get(usize::from(worker.index))).is_some_and(
            |status| status.received >= trimmed && status.ready_shard_count >= shard_counts[worker],
        )
    };
    map.shards.iter().all(|copies| copies.serving.iter().any(is_complete))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn log_with_a_pending_trim_is_no_source_for_a_rebuild() {
        let config = ClusterConfig { is_imported: Some(false), ..ClusterConfig::default() };
        for (trim_limit, is_source) in [(Position(1 << 20), true), (Position(40 << 20), false)] {
            let survivor = ReplicaStatus { trim_limit, ..ReplicaStatus::default() };
            assert_eq!(check_rebuild(&config, None, &survivor).await.is_ok(), is_source);
        }
    }
}
