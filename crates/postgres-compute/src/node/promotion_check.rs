//! Shows that a read node can take over, before it fences the primary: it replays the whole log.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use surgepage_format::Position;
use surgepage_postgres::Lsn;
use surgepage_postgres_preload::message::{
    MISSING_DATABASE_MARKER, MISSING_DATABASE_REASON, PENDING_PROMOTION_PATH,
};
use tokio::time::{Instant, timeout_at};
use walkdir::WalkDir;

use super::NodeContext;
use super::postmaster::is_postmaster_ready;
use crate::control_file::ControlFile;
use crate::error::{Result, WithPath, refuse};
use crate::log_reader::find_last_record_end;

const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Writes stop for about as long as the last round of catching up took.
const MAX_FINAL_ROUND_DURATION: Duration = Duration::from_secs(1);
/// A primary can write faster than the node replays, until it is fenced.
const MAX_ROUND_COUNT: usize = 5;

/// While this exists, the library ends every pause and delay of replay.
pub struct PendingPromotion(PathBuf);

impl Drop for PendingPromotion {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(&self.0);
    }
}

/// Returns once the node, which runs with `capacity_settings`, has caught up. A repeated attempt
/// passes the same `pending`, so that no record is replayed under other rules between the attempts.
pub async fn prepare_promotion(
    context: &NodeContext,
    capacity_settings: [u32; 5],
    pending: &mut Option<PendingPromotion>,
) -> Result<()> {
    check_server(&context.data_directory, capacity_settings)?;
    context.slru_history.restore_before_takeover().await?;
    context.file_inventory.check_files(|_| true).await?;
    let mut target = find_replay_target(context).await?;
    let path = context.data_directory.join(PENDING_PROMOTION_PATH);
    if pending.is_none() {
        *pending = Some(PendingPromotion(path.clone()));
        std::fs::File::create_new(&path).with_path(&path)?;
    }
    for _ in 0..MAX_ROUND_COUNT {
        let start_time = Instant::now();
        wait_for_replay(context, target).await?;
        if start_time.elapsed() < MAX_FINAL_ROUND_DURATION {
            break;
        }
        target = find_replay_target(context).await?;
    }
    // The fence can arrive after the start of a primary with higher settings than this check sees.
    std::fs::write(&path, "caught up").with_path(&path)?;
    check_server(&context.data_directory, capacity_settings)?;
    check_databases(&context.data_directory)?;
    if context.store.check_stream_end(context.client.get_saved_position().await?).await? {
        refuse!(
            "a read node lacks the streamed primary's unlogged tables, exact sequences and BRIN \
             range maps: use `surgepage postgres start` for the first primary. To give up those and \
             that server's configuration, run `surgepage postgres end-stream --accept-loss`"
        );
    }
    Ok(())
}

async fn find_replay_target(context: &NodeContext) -> Result<Position> {
    let log_end = context.client.get_saved_position().await?;
    find_last_record_end(Some(&context.client), &context.store, log_end).await
}

/// Only a new heartbeat counts, which shows that the server still runs.
async fn wait_for_replay(context: &NodeContext, target: Position) -> Result<()> {
    let mut heartbeats = context.heartbeat.subscribe();
    let (mut replayed, mut progress_time) = (heartbeats.borrow().replayed, Instant::now());
    while timeout_at(progress_time + STALL_TIMEOUT, heartbeats.changed()).await.is_ok() {
        match heartbeats.borrow().replayed {
            position if position >= target => return Ok(()),
            position if position > replayed => {
                (replayed, progress_time) = (position, Instant::now())
            }
            _ => {}
        }
    }
    refuse!("replay has stayed at {} of {} for {STALL_TIMEOUT:?}", Lsn(replayed), Lsn(target))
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
