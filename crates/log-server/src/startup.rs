//! Opens a replica's data directory. A log that has lost its start is copied again from the other
//! replicas if they work without this one, or else counts as trimmed if the archive has that part.
//! Otherwise the replica refuses to start, and keeps it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use surgepage_archive::Archive;
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_log::storage::{
    LogDamage, LogStorage, RecoveredLog, SegmentWriter, StorageError, UnreadableLog, is_media_error,
};
use surgepage_log::{Limits, Replica, ReplicaTable, TICK_INTERVAL};
use surgepage_protocol::control::log::GetSavedPosition;
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::{Epoch, ReplicaId, Term};

use crate::disk::FileDisk;
use crate::fixed_settings::{SETTINGS_FILE, check_fixed_settings, save_fixed_settings};
use crate::{LogHandle, LogServerError};

/// How long a replica with lost files waits for the other replicas to have a leader.
const LEADER_TIMEOUT: Duration = Duration::from_secs(5);

const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(300);

const DAMAGE_PROBLEM: &str = "log_file_damaged";

/// Recovers the log on `disk`. See [`crate::run_accepting_loss`] for `accepted_start`.
pub(crate) async fn open_log(
    config: &ClusterConfig,
    id: ReplicaId,
    disk: &Arc<FileDisk>,
    table: &ReplicaTable,
    accepted_start: Option<Position>,
    writer_seed: u64,
) -> Result<(Arc<LogStorage>, RecoveredLog, SegmentWriter), LogServerError> {
    let build_refusal =
        |reason| LogServerError::Damaged { path: disk.directory.get_path().to_owned(), reason };
    let has_settings = check_fixed_settings(&disk.directory, config)?;
    let segment_bytes = Limits::default().segment_bytes;
    let open_storage = || LogStorage::open(disk.clone(), config, segment_bytes);
    let result = match open_storage() {
        Err(StorageError::Io(error)) if is_media_error(&error) => {
            let log = UnreadableLog::open(disk.clone(), config, segment_bytes)?;
            if !can_copy_log(config, id, table, log.compute_epoch()).await? {
                return Err(build_refusal(format!(
                    "{error}, and no leader of this log answers; repair the disk, or start the \
                     other replicas and then this one"
                )));
            }
            tracing::warn!(%error, "discarding the unreadable log, to copy it from the leader");
            disk.raise_version()?;
            let next_number = log.discard_log()?;
            open_storage().inspect(|(storage, _)| storage.skip_file_numbers(next_number))
        }
        result => result,
    };
    let (storage, mut recovered) = result.map_err(|error| build_refusal(error.to_string()))?;
    // A new directory gets its vote file, then its settings, and only then a term or an entry.
    let is_used = recovered.vote.term > Term(0) || recovered.get_end().index > 0;
    if is_used && !has_settings {
        return Err(build_refusal(format!(
            "{SETTINGS_FILE} is missing; put it back or, if the other replicas serve the log, move \
             the directory aside"
        )));
    }
    if has_settings && !storage.has_vote_file()? {
        recovered.damage.get_or_insert(LogDamage::MissingVote);
    }
    if let Some(damage) = recovered.damage {
        tracing::error!(%damage, "the data directory is damaged");
    }
    if let Some(damage @ LogDamage::MissingStart { intact_start, .. }) = recovered.damage {
        // Recovery needs the end of the segment before the newest.
        let intact_start =
            (intact_start.index <= recovered.get_end().index).then_some(intact_start.position);
        // The archive of 0.1.0 names no owner.
        let owner_epoch = (!storage.is_from_first_release()).then(|| recovered.compute_epoch());
        if intact_start.is_some() && intact_start == accepted_start {
            tracing::warn!("an operator accepts the loss of the start of this replica's log");
        } else if can_copy_log(config, id, table, recovered.compute_epoch()).await? {
            tracing::warn!("discarding the damaged log, to copy it from the leader");
            storage.discard_log(&mut recovered)?;
        } else if let Some(start) = intact_start
            && is_archived(config, owner_epoch, start).await
        {
            tracing::warn!(%start, "the archive has the lost start of this replica's log");
        } else {
            let alternative = match intact_start {
                Some(start) if storage.is_from_first_release() => format!(
                    "or 0.1.0 has removed the file in a trim, which it did not record, add \
                     --accept-loss-before {start} to continue without that part"
                ),
                Some(start) => {
                    format!("add --accept-loss-before {start} to continue without that part")
                }
                None => "keep the files, and use `surgepage restore`".to_owned(),
            };
            return Err(build_refusal(format!(
                "{damage}, and no leader of this log answers; put the file back, or start the \
                 other replicas and then this one. If no replica is intact, {alternative}"
            )));
        }
    }
    disk.raise_version()?;
    let segment_writer = storage.start_writer(&recovered, writer_seed)?;
    if storage.is_from_first_release() {
        // Without spare files, no entry commits, so nothing could ever be trimmed.
        disk.may_exceed_quota.store(true, Relaxed);
        storage.reserve_space()?;
        disk.may_exceed_quota.store(false, Relaxed);
    }
    if !has_settings {
        save_fixed_settings(&disk.directory, config)?;
    }
    Ok((storage, recovered, segment_writer))
}

/// Returns whether this replica has trimmed its log, or any replica is allowed to.
pub(crate) fn may_be_trimmed(
    config: &ClusterConfig,
    storage: &LogStorage,
    replica: &Replica,
) -> bool {
    replica.is_trimming_committed() || storage.get_log_start().position > config.start_position
}

/// Returns whether `config` would leave trimmed records on a single disk.
pub(crate) fn is_copy_count_unsafe(config: &ClusterConfig, may_be_trimmed: bool) -> bool {
    config.no_archive && config.copies == 1 && may_be_trimmed
}

/// Refuses to drop the second copies that trimming has relied on.
pub(crate) fn check_copy_count(
    config: &ClusterConfig,
    storage: &LogStorage,
    replica: &Replica,
) -> Result<(), LogServerError> {
    if is_copy_count_unsafe(config, may_be_trimmed(config, storage, replica))
        && let Ok(map) = replica.get_log().get_state().get_shard_map().decode_map()
        && map.shards.iter().map(|copies| copies.serving.len()).min() > Some(1)
    {
        return Err(LogServerError::LastCopy);
    }
    Ok(())
}

/// Returns whether the other replicas have a leader of the log `epoch`.
async fn can_copy_log(
    config: &ClusterConfig,
    id: ReplicaId,
    table: &ReplicaTable,
    epoch: Epoch,
) -> Result<bool, LogServerError> {
    let is_misplaced = table.find_entry(id).map(|own| &own.address)
        != ReplicaTable::new(config).find_entry(id).map(|own| &own.address);
    if config.log_replicas.len() == 1 || is_misplaced {
        return Ok(false);
    }
    let client = Client::new(config)?;
    client.merge_moved_replicas(&table.list_moves());
    let reply = client.with_timeout(LEADER_TIMEOUT).call_leader(&GetSavedPosition {}).await;
    Ok(reply.is_ok_and(|saved| [ANY_EPOCH, saved.epoch].contains(&epoch)))
}

/// Returns whether the archive is shown to restore the log at `position` or later, and to have the
/// `owner_epoch`, if one is given.
async fn is_archived(
    config: &ClusterConfig,
    owner_epoch: Option<Epoch>,
    position: Position,
) -> bool {
    let check_archive = async {
        let archive = Archive::open(config).await?;
        let range = archive.find_restorable_range().await?;
        let is_restorable = range.oldest.is_some() && range.newest >= position;
        match owner_epoch {
            Some(epoch) if is_restorable => {
                archive.read_owner_epoch().await.map(|owner| owner == epoch)
            }
            _ => Ok(is_restorable),
        }
    };
    matches!(tokio::time::timeout(ARCHIVE_TIMEOUT, check_archive).await, Ok(Ok(true)))
}

/// Shows `damage` in the status until the replica has recovered.
pub(crate) fn report_damage(handle: &LogHandle, damage: LogDamage) {
    let handle = handle.clone();
    handle.0.disk_problems.set_problem(Problem::new(
        DAMAGE_PROBLEM,
        Impact::NodeUnavailable,
        damage,
    ));
    tokio::spawn(async move {
        while handle.inspect_replica(Replica::check_proven).is_err() {
            tokio::time::sleep(TICK_INTERVAL).await;
        }
        handle.0.disk_problems.clear_problem(DAMAGE_PROBLEM);
    });
}
