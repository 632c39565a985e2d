//! Gives `pg_wal` the WAL from before the node's start that slots and `wal_keep_size` retain.
//!
//! An old segment file is absent, or has all of its WAL that the cluster has. The agent restores
//! the retained segments in the background, and fetches any old segment at once when PostgreSQL
//! tries to open it.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use surgepage_format::Position;
use surgepage_postgres::Lsn;
use surgepage_postgres_preload::message::{FAILURE, ServerPhase, WAL_START_PATH};

use super::{NodeContext, durable_files};
use crate::error::{Result, WithPath};
use crate::log_reader::{LogReader, is_missing_wal};
use crate::snapshot::{create_complete_file, run_blocking};
use crate::wal_directory::WalDirectory;

/// How much retained WAL a node restores in `pg_wal` before it reports that it is ready.
const MAX_AWAITED_BYTES: u64 = 1 << 30;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const PIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PIN_REWRITE_INTERVAL: Duration = Duration::from_secs(10);

/// Writes the WAL from the start of the segment of `redo_start` up to that position.
pub async fn restore_segment_prefix(context: &NodeContext, redo_start: Position) -> Result<()> {
    let start = context.identity.get_segment_start(redo_start);
    match create_reader(context, start).read_range(redo_start).await? {
        Some(wal) => WalDirectory::open_for_writing(&context.data_directory, context.identity)
            .write_at(start, &wal),
        None => {
            let (stored_start, wal) = read_partial_segment(context, start, redo_start)
                .await?
                .unwrap_or((redo_start, Vec::new()));
            write_wal_start(context, stored_start)?;
            WalDirectory::open_for_writing(&context.data_directory, context.identity)
                .write_at(start, &wal)
        }
    }
}

/// Restores the segment in which the WAL summaries end, if it precedes that of `redo_start`. The
/// summarizer would otherwise skip to the oldest segment that exists.
pub async fn restore_summary_segment(context: &NodeContext, redo_start: Position) -> Result<()> {
    let segment = find_summary_end(context).map(|end| context.identity.get_segment_start(end));
    if let Some(segment) = segment
        && segment < context.identity.get_segment_start(redo_start)
    {
        restore_segment(context, &mut create_reader(context, segment), segment).await?;
    }
    Ok(())
}

/// Reads a segment whose `start` the cluster lacks, up to `end`. Returns the first position that it
/// has, and the WAL from `start` on, with only page headers before that position.
async fn read_partial_segment(
    context: &NodeContext,
    start: Position,
    end: Position,
) -> Result<Option<(Position, Vec<u8>)>> {
    let Some(stored_start) = context.store.find_stored_wal_start(start..end).await? else {
        return Ok(None);
    };
    let wal = create_reader(context, stored_start).read_range(end).await?;
    Ok(wal.map(|wal| {
        (stored_start, [context.identity.build_empty_prefix(stored_start), wal].concat())
    }))
}

/// Makes physical replication refuse the WAL before `position`.
fn write_wal_start(context: &NodeContext, position: Position) -> Result<()> {
    let path = context.data_directory.join(WAL_START_PATH);
    let text = position.0.to_string();
    create_complete_file(&path, &context.data_directory.join("pg_wal"), text.as_bytes(), None)
        .with_path(&path)
}

/// Restores the retained segments when the server opens, and again after its promotion.
pub async fn restore_retained_segments(context: Arc<NodeContext>) -> Result<()> {
    let mut heartbeats = context.heartbeat.subscribe();
    let mut phase = ServerPhase::Starting;
    while phase != ServerPhase::Primary {
        let heartbeat = heartbeats
            .wait_for(|heartbeat| ![phase, ServerPhase::TakingOver].contains(&heartbeat.phase));
        let (new_phase, end) = {
            let heartbeat = heartbeat.await.map_err(io::Error::other)?;
            (heartbeat.phase, context.identity.get_segment_start(heartbeat.redo_start))
        };
        phase = new_phase;
        restore_segments_before(&context, end, phase).await;
        context.restored_wal_phase.send_replace(phase);
    }
    Ok(())
}

async fn restore_segments_before(context: &NodeContext, end: Position, phase: ServerPhase) {
    let segment_bytes = u64::from(context.identity.segment_bytes);
    // Less is retained once a slot advances or is dropped.
    let get_retained_start =
        || context.identity.get_segment_start(context.heartbeat.borrow().retained_start);
    let (mut start, mut restored_bytes) = (get_retained_start(), 0);
    let mut log = create_reader(context, start);
    while start < end {
        let result = restore_segment(context, &mut log, start).await;
        restored_bytes += segment_bytes;
        if result.is_err() || restored_bytes >= MAX_AWAITED_BYTES {
            context.restored_wal_phase.send_replace(phase);
        }
        match result {
            Ok(()) => start = start + segment_bytes,
            Err(error) if is_missing_wal(&error) => {
                tracing::error!(%error, start = %Lsn(start), "skipping a lost WAL segment");
                start = start + segment_bytes;
            }
            Err(error) => {
                tracing::warn!(%error, start = %Lsn(start), "cannot restore a WAL segment");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        start = start.max(get_retained_start());
    }
}

/// Waits for the segments that the server retains in `phase`, which tools such as `pg_waldump`
/// read directly. It waits for at most [`MAX_AWAITED_BYTES`] of them. A primary also waits until its
/// local copy has all of that WAL, because the operator may then discard its predecessor's directory.
pub async fn wait_for_retained_segments(context: &NodeContext, phase: ServerPhase) -> Result<()> {
    let mut phases = context.restored_wal_phase.subscribe();
    phases.wait_for(|restored_phase| *restored_phase >= phase).await.map_err(io::Error::other)?;
    if phase == ServerPhase::Primary {
        context.metadata_backup.wait_for_retained_wal().await;
    }
    Ok(())
}

/// Answers the library's request for the segment at `start`.
pub async fn fetch_segment(context: &NodeContext, start: Position) -> u64 {
    let result = restore_segment(context, &mut create_reader(context, start), start).await;
    result.map(|()| 0).unwrap_or_else(|error| {
        tracing::error!(%error, start = %Lsn(start), "cannot fetch a WAL segment");
        FAILURE
    })
}

/// Creates the segment at `start`, unless it exists or has expired.
async fn restore_segment(
    context: &NodeContext,
    log: &mut LogReader,
    start: Position,
) -> Result<()> {
    let path = WalDirectory::open_for_reading(&context.data_directory, context.identity)
        .get_segment_path(start);
    if path.exists() {
        return Ok(());
    }
    if log.get_position() != start {
        *log = create_reader(context, start);
    }
    let end = start + u64::from(context.identity.segment_bytes);
    let wal = match log.read_range(end).await? {
        Some(wal) => wal,
        None => match read_partial_segment(context, start, end).await? {
            Some((stored_start, wal)) => write_wal_start(context, stored_start).map(|()| wal)?,
            None => return Ok(()),
        },
    };
    let directory = context.data_directory.join("pg_wal");
    run_blocking(move || create_complete_file(&path, &directory, &wal, None).with_path(&path)).await
}

/// Keeps the WAL that the primary retains and that snapshots need in the archive, beyond the
/// archive's own retention. Unchanged pins are written again, which replaces a lost one.
pub async fn pin_retained_wal(context: Arc<NodeContext>) -> Result<()> {
    let retention = context.client.get_config().archive.as_ref().map(|archive| archive.retention);
    let rewrite_interval = MAX_PIN_REWRITE_INTERVAL.min(retention.unwrap_or_default() / 4);
    let (mut pinned_starts, mut write_time) = (None, Instant::now());
    loop {
        tokio::time::sleep(PIN_INTERVAL).await;
        let heartbeat = *context.heartbeat.borrow();
        let start = context.identity.get_segment_start(heartbeat.retained_start);
        let snapshot_start = *context.snapshot_wal_start.borrow();
        let starts = Some((start, snapshot_start));
        if heartbeat.phase != ServerPhase::Primary
            || (pinned_starts == starts && write_time.elapsed() < rewrite_interval)
        {
            continue;
        }
        let write_pins = async {
            durable_files::check_registration(&context).await?;
            context.store.get_archive().await?.set_log_pin("postgres-wal", start).await?;
            match snapshot_start {
                Some(start) => context.store.pin_snapshot_wal(start).await,
                None => Ok(()),
            }
        };
        match write_pins.await {
            Ok(()) => (pinned_starts, write_time) = (starts, Instant::now()),
            Err(error) => tracing::warn!(%error, "cannot pin the retained WAL in the archive"),
        }
    }
}

/// A summary's name is its timeline, its start and its end, in 8, 16 and 16 hexadecimal digits.
fn find_summary_end(context: &NodeContext) -> Option<Position> {
    let entries = fs::read_dir(context.data_directory.join("pg_wal/summaries")).ok()?;
    let parse_end = |entry: fs::DirEntry| {
        u64::from_str_radix(entry.file_name().to_str()?.get(24..40)?, 16).ok()
    };
    entries.flatten().filter_map(parse_end).max().map(Position)
}

fn create_reader(context: &NodeContext, start: Position) -> LogReader {
    LogReader::new(Some(&context.client), &context.store, start)
}
