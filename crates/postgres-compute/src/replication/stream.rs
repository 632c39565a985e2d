//! Follows a stock primary as a standby that confirms only saved WAL.
//!
//! Pushback delays confirmations, so a primary that names this standby in
//! `synchronous_standby_names` slows down with it.

use std::io;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::BytesMut;
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_postgres::{Lsn, WalIdentity};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::connection::{PrimaryConnection, SILENCE_TIMEOUT, StreamMessage, StreamOptions};
use super::continuity::SavedWal;
use super::wire::get_timestamp;
use crate::control_file::ControlFile;
use crate::error::{ComputeError, Result, refuse};
use crate::log_reader::LogReader;
use crate::node::watch_reader_xmin;
use crate::shipper::WalShipper;
use crate::snapshot::{MetadataStore, Snapshot};
use crate::xlog_record::WalSummary;

const STATUS_INTERVAL: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// Appends the primary's WAL to the log, and reconnects after the primary fails. It succeeds once
/// `stop` has resolved, and fails when continuing is impossible, as when another writer has fenced
/// this one.
///
/// `local_directory` receives the primary's data directory, if that is readable on this machine.
pub async fn stream_wal(
    config: &ClusterConfig,
    options: &StreamOptions,
    local_directory: &OnceLock<PathBuf>,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let mut shipper = None;
    tokio::select! {
        result = run_stream(config, options, local_directory, &mut shipper) => return result,
        () = stop => {}
    }
    if let Some(shipper) = shipper {
        shipper.close().await;
    }
    Ok(())
}

async fn run_stream(
    config: &ClusterConfig,
    options: &StreamOptions,
    local_directory: &OnceLock<PathBuf>,
    shipper: &mut Option<WalShipper>,
) -> Result<()> {
    let (store, client) = (MetadataStore::open(config).await?, Client::new(config)?);
    store.restore_mirrored_import(&client, false).await?;
    let log_end = client.get_saved_position().await?;
    let snapshot = load_stock_snapshot(&store, log_end).await?;
    let control_file = store.read_control_file(&snapshot.files).await?;
    let saved_wal =
        SavedWal { client, store, identity: snapshot.identity, start: snapshot.redo_start };
    // A wrong primary is refused before the current writer is fenced.
    let (connection, ..) = saved_wal.connect_to_primary(options, log_end).await?;
    if let Some(path) = find_local_directory(connection, saved_wal.identity).await {
        local_directory.get_or_init(|| path);
    }
    saved_wal.store.store_stream_end(None).await?;

    let shipper = shipper.insert(
        WalShipper::open(&saved_wal.client, &saved_wal.store, saved_wal.identity, None).await?,
    );
    shipper.minimal_wal = WalSummary::new(&control_file);
    let mut log = LogReader::new(Some(&saved_wal.client), &saved_wal.store, saved_wal.start);
    while shipper.minimal_wal.has_minimal_level && log.get_position() < shipper.get_saved_position()
    {
        shipper.minimal_wal.add_batch(log.get_position(), &log.read_wal().await?);
    }
    shipper.minimal_wal.check_wal_level()?;
    let reader_xmin = watch_reader_xmin(saved_wal.client.clone()).await;
    loop {
        match follow_primary(options, &saved_wal, shipper, &reader_xmin).await {
            Err(error) if !is_transient(&error) => return Err(error),
            Err(error) => tracing::warn!(%error, "reconnecting to the primary"),
            Ok(()) => tracing::info!("the primary has ended the stream; reconnecting"),
        }
        sleep(RECONNECT_DELAY).await;
    }
}

/// Returns the last snapshot of the stock server up to `log_end`.
pub(super) async fn load_stock_snapshot(
    store: &MetadataStore,
    log_end: Position,
) -> Result<Snapshot> {
    // Compute nodes keep the timeline, so the identity does not show that histories have forked.
    if store.is_compute_snapshot(&store.load_snapshot(Position::MAX).await?) {
        refuse!(
            "a compute node has been this cluster's primary, so no other server's WAL can follow"
        );
    }
    store.load_snapshot(log_end).await
}

/// The setting is visible only to a role with `pg_read_all_settings`.
async fn find_local_directory(
    mut connection: PrimaryConnection,
    identity: WalIdentity,
) -> Option<PathBuf> {
    let path = PathBuf::from(connection.run_command("SHOW data_directory").await.ok()?.pop()?);
    (ControlFile::read(&path).ok()?.get_identity() == identity).then_some(path)
}

fn is_transient(error: &ComputeError) -> bool {
    match error {
        ComputeError::Io(_) | ComputeError::File { .. } => true,
        // A restart, a lack of connections, or a slot that the previous connection still holds.
        ComputeError::Primary { code, .. } => {
            ["57", "53", "55006"].iter().any(|prefix| code.starts_with(prefix))
        }
        _ => false,
    }
}

/// Streams over one connection. Each connection can reach another server, so each is checked.
async fn follow_primary(
    options: &StreamOptions,
    saved_wal: &SavedWal,
    shipper: &mut WalShipper,
    reader_xmin: &watch::Receiver<u64>,
) -> Result<()> {
    while shipper.has_pending_appends() {
        shipper.wait_for_append().await?;
    }
    let (start, identity) = (shipper.get_submitted_position(), saved_wal.identity);
    let log_end = start.max(shipper.get_initial_log_end());
    let (mut connection, initial_record, cutter) =
        saved_wal.connect_to_primary(options, log_end).await?;
    shipper.inherit_padding_state(&cutter);
    start_replication(&mut connection, &options.slot, start, identity.timeline).await?;
    let mut wal = BytesMut::new();
    let mut status_timer = interval(STATUS_INTERVAL);
    status_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut last_message_time = Instant::now();
    loop {
        let received = shipper.get_submitted_position() + wal.len() as u64;
        let requests_reply = tokio::select! {
            biased;
            _ = status_timer.tick() => {
                if last_message_time.elapsed() > SILENCE_TIMEOUT {
                    return Err(io::Error::from(io::ErrorKind::TimedOut).into());
                }
                // The message has the xmin before its epoch.
                let fields = [get_timestamp(), reader_xmin.borrow().rotate_left(32), 0];
                connection.stream.queue_copy_data(b'h', &fields, &[]);
                true
            }
            result = shipper.wait_for_append(), if shipper.has_pending_appends() => {
                result?;
                false
            }
            message = connection.read_stream_message(received) => {
                match message? {
                    StreamMessage::End => return Ok(()),
                    StreamMessage::Wal(bytes) => {
                        wal.extend_from_slice(&bytes);
                        shipper.submit_records(&mut wal).await?;
                    }
                    // A primary that shuts down asks until all its WAL is reported as flushed.
                    StreamMessage::ReplyRequest => {
                        let saved = shipper.get_saved_position();
                        connection.queue_status(saved, saved, false);
                        connection.stream.flush().await?;
                    }
                    StreamMessage::Keepalive => {}
                }
                last_message_time = Instant::now();
                continue;
            }
        };
        let saved = shipper.get_saved_position();
        connection.queue_status(saved, saved, requests_reply);
        // That status releases the waiting commits, and the slot follows the last one.
        let record_start = shipper.get_saved_identifying_record().unwrap_or(initial_record);
        let max_slot_position = get_max_slot_position(identity, record_start);
        if saved > max_slot_position {
            connection.queue_status(saved, max_slot_position, false);
        }
        connection.stream.flush().await?;
    }
}

/// Returns the last position at which a slot retains the identifying record at `record_start`,
/// which the next connection compares.
fn get_max_slot_position(identity: WalIdentity, record_start: Position) -> Position {
    identity.get_segment_start(record_start) + u64::from(identity.segment_bytes - 1)
}

async fn start_replication(
    connection: &mut PrimaryConnection,
    slot: &str,
    start: Position,
    timeline: u32,
) -> Result<()> {
    let (slot, start) = (format!("\"{}\"", slot.replace('"', "\"\"")), Lsn(start));
    if connection.run_command(&format!("READ_REPLICATION_SLOT {slot}")).await?.concat().is_empty() {
        connection
            .run_command(&format!("CREATE_REPLICATION_SLOT {slot} PHYSICAL RESERVE_WAL"))
            .await?;
    }
    connection
        .run_command(&format!("START_REPLICATION SLOT {slot} PHYSICAL {start} TIMELINE {timeline}"))
        .await?;
    tracing::info!(%start, "streaming WAL from the primary");
    Ok(())
}
