//! Shows that a read node can take over, before it fences the primary: it replays the whole log.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_postgres::Lsn;
use surgepage_postgres_preload::message::{
    MISSING_DATABASE_MARKER, MISSING_DATABASE_REASON, PENDING_PROMOTION_PATH,
};
use surgepage_protocol::WriterId;
use surgepage_protocol::control::failover::{FenceCondition, ListNodes, NodeRole};
use tokio::time::{Instant, timeout_at};
use walkdir::WalkDir;

use super::NodeContext;
use super::postmaster::is_postmaster_ready;
use crate::control_file::ControlFile;
use crate::error::{ComputeError, Result, WithPath, refuse};
use crate::log_reader::{exclude_final_switch, find_last_record_end};
use crate::snapshot::{FileKind, list_node_files};

const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Writes stop for about as long as the last round of catching up took.
const MAX_FINAL_ROUND_DURATION: Duration = Duration::from_secs(1);
/// A primary can write faster than the node replays, until it is fenced.
const MAX_ROUND_COUNT: usize = 5;
/// A session without a report for this long is that of a stream or of release 0.2.0.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// While this exists, the library ends every pause and delay of replay.
pub struct PendingPromotion(PathBuf);

impl Drop for PendingPromotion {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(&self.0);
    }
}

/// Keeps a fence from replacing a primary whose settings the node has not replayed. PostgreSQL logs
/// them at the end of its start, after its own fence.
#[derive(Default)]
pub struct SettingsCheck {
    /// The last session to be replaced, and when the node first saw it.
    predecessor: Option<(WriterId, Instant)>,
}

impl SettingsCheck {
    /// Makes `condition` fail after any further WAL, if the session that it names may be starting.
    pub async fn restrict_fence(
        &mut self,
        client: &Client,
        condition: &mut FenceCondition,
    ) -> Result<()> {
        let writer = condition.replaced_writer;
        self.predecessor.take_if(|(known_writer, _)| *known_writer != writer);
        let age = self.predecessor.get_or_insert((writer, Instant::now())).1.elapsed();
        let nodes = client.call_leader(&ListNodes {}).await?.nodes;
        let holder = nodes.iter().find(|node| node.state.writer == Some(writer));
        let may_be_starting = match holder.map(|node| node.state.role) {
            Some(NodeRole::Primary) => false,
            Some(NodeRole::TakingOver) => true,
            _ => age < FIRST_REPORT_TIMEOUT,
        };
        if may_be_starting {
            condition.max_log_end = Some(client.get_saved_position().await?);
        }
        Ok(())
    }
}

/// Returns once the node, which runs with `capacity_settings`, has caught up.
pub async fn prepare_promotion(
    context: &NodeContext,
    capacity_settings: [u32; 5],
) -> Result<PendingPromotion> {
    check_server(&context.data_directory, capacity_settings)?;
    context.slru_history.restore_before_takeover().await?;
    context.file_inventory.check_files(|_| true).await?;
    let mut target = find_replay_target(context).await?;
    let promotion = PendingPromotion(context.data_directory.join(PENDING_PROMOTION_PATH));
    std::fs::File::create_new(&promotion.0).with_path(&promotion.0)?;
    for _ in 0..MAX_ROUND_COUNT {
        let start_time = Instant::now();
        wait_for_replay(context, target, capacity_settings).await?;
        if start_time.elapsed() < MAX_FINAL_ROUND_DURATION {
            break;
        }
        target = find_replay_target(context).await?;
    }
    check_server(&context.data_directory, capacity_settings)?;
    check_databases(&context.data_directory)?;
    if context.store.check_stream_end(context.client.get_saved_position().await?).await? {
        refuse!(
            "a read node lacks the streamed primary's unlogged tables, exact sequences and BRIN \
             range maps: use `surgepage postgres start` for the first primary. To give up those and \
             that server's configuration, run `surgepage postgres end-stream --accept-loss`"
        );
    }
    Ok(promotion)
}

async fn find_replay_target(context: &NodeContext) -> Result<Position> {
    let log_end = context.client.get_saved_position().await?;
    let record_end = find_last_record_end(Some(&context.client), &context.store, log_end).await?;
    Ok(exclude_final_switch(record_end))
}

/// Only a new heartbeat counts, which shows that the server still runs.
async fn wait_for_replay(
    context: &NodeContext,
    target: Position,
    capacity_settings: [u32; 5],
) -> Result<()> {
    let mut heartbeats = context.heartbeat.subscribe();
    let (mut replayed, mut progress_time) = (heartbeats.borrow().replayed, Instant::now());
    while timeout_at(progress_time + STALL_TIMEOUT, heartbeats.changed()).await.is_ok() {
        check_capacity(&context.data_directory, capacity_settings)?;
        match heartbeats.borrow().replayed {
            position if position >= target => return Ok(()),
            position if position > replayed => {
                (replayed, progress_time) = (position, Instant::now())
            }
            _ => {}
        }
    }
    let (replayed, target) = (Lsn(replayed), Lsn(target));
    let reason = format!("replay has stayed at {replayed} of {target} for {STALL_TIMEOUT:?}");
    Err(ComputeError::ReplayStalled(reason))
}

fn check_server(data_directory: &Path, capacity_settings: [u32; 5]) -> Result<()> {
    if !is_postmaster_ready(data_directory) {
        refuse!("the node is starting or stopping");
    }
    check_capacity(data_directory, capacity_settings)
}

/// Fails if replay is paused because the primary's settings are above `capacity_settings`.
pub fn check_capacity(data_directory: &Path, capacity_settings: [u32; 5]) -> Result<()> {
    // A read that overlaps PostgreSQL's write fails its CRC. Replay then finds the same problem.
    let minimums = ControlFile::read(data_directory).map(|file| file.list_capacity_settings());
    for ((name, minimum), value) in minimums.into_iter().flatten().zip(capacity_settings) {
        if value < minimum {
            refuse!("{name} is {value} on the node but {minimum} on the primary: restart the node");
        }
    }
    Ok(())
}

/// Fails if the primary tracks commit timestamps. The promotion of a node that has started without
/// that setting would delete them, whatever the configuration says by now.
pub async fn check_commit_timestamps(data_directory: &Path) -> Result<()> {
    const READ_ATTEMPT_COUNT: usize = 10;
    // A read that overlaps PostgreSQL's write fails its CRC.
    let mut result = ControlFile::read(data_directory);
    for _ in 1..READ_ATTEMPT_COUNT {
        if result.is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
            result = ControlFile::read(data_directory);
        }
    }
    if !result?.tracks_commit_timestamps() {
        return Ok(());
    }
    Err(ComputeError::InsufficientSetting(
        "track_commit_timestamp is off on the node but on on the primary, so a promotion would delete \
         all commit timestamps: restart the node with it on, or use `surgepage postgres start`"
            .to_owned(),
    ))
}

/// Fails if the node would start anew after the primary's shutdown, to keep unlogged relations or
/// because it `has_raised_settings`, and its own configuration files would prevent that start.
pub async fn check_restart(context: &NodeContext, has_raised_settings: bool) -> Result<()> {
    if has_raised_settings || has_unlogged_relation(context).await? {
        context.durable_files.checker.check_local_files(&context.store).await?;
    }
    Ok(())
}

pub async fn has_unlogged_relation(context: &NodeContext) -> Result<bool> {
    let files = list_node_files(&context.data_directory, FileKind::Database).await?;
    Ok(files.iter().any(|file| file.path.ends_with("_init")))
}

pub fn check_databases(data_directory: &Path) -> Result<()> {
    for (name, depth) in [("base", 1), ("pg_tblspc", 3)] {
        for entry in WalkDir::new(data_directory.join(name)).min_depth(depth).max_depth(depth) {
            let entry = entry.map_err(io::Error::from)?;
            if entry.path().join(MISSING_DATABASE_MARKER).exists() {
                refuse!("database {} {MISSING_DATABASE_REASON}", entry.file_name().display());
            }
        }
    }
    Ok(())
}
