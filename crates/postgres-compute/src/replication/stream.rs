//! Follows a stock primary as a standby that confirms only saved WAL.
//!
//! Pushback delays confirmations, so a primary that names this standby in
//! `synchronous_standby_names` slows down with it.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_postgres::{Lsn, WalIdentity};
use surgepage_protocol::config::ClusterConfig;
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::connection::PrimaryConnection;
use super::wire::get_timestamp;
use crate::error::{ComputeError, Result, refuse};
use crate::log_reader::LogReader;
use crate::node::watch_reader_xmin;
use crate::shipper::WalShipper;
use crate::snapshot::{MetadataStore, Snapshot};

const STATUS_INTERVAL: Duration = Duration::from_secs(1);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// Where a stream comes from.
pub struct StreamOptions {
    /// The primary's address and credentials. `application_name` defaults to `surgepage`.
    pub primary: tokio_postgres::Config,
    /// The physical replication slot, which is created if it does not exist.
    pub slot: String,
    /// A PEM file that verifies the primary's certificate. With it, TCP connections use TLS.
    pub root_certificate: Option<PathBuf>,
}

/// Appends the primary's WAL to the log, and reconnects after the primary fails. Returns only when
/// continuing is impossible, as when another writer has fenced this one.
pub async fn stream_wal(config: &ClusterConfig, options: &StreamOptions) -> Result<()> {
    let store = MetadataStore::open(config).await?;
    let snapshot = store.load_snapshot(Position::MAX).await?;
    // Compute nodes keep the timeline, so the identity does not show that histories have forked.
    if snapshot.redo_start >= config.start_position {
        refuse!(
            "a compute node has been this cluster's primary, so no other server's WAL can follow"
        );
    }
    let client = Client::new(config)?;
    let log_end = client.get_saved_position().await?;
    // A wrong primary is refused before the current writer is fenced.
    let connection = connect_to_primary(options, snapshot.identity, log_end).await?;
    check_history(connection, &client, &store, &snapshot, log_end).await?;

    let mut shipper = WalShipper::open(&client, &store, snapshot.identity).await?;
    let reader_xmin = watch_reader_xmin(client);
    loop {
        match follow_primary(options, snapshot.identity, &mut shipper, &reader_xmin).await {
            Err(error) if !is_transient(&error) => return Err(error),
            Err(error) => tracing::warn!(%error, "reconnecting to the primary"),
            Ok(()) => tracing::info!("the primary has ended the stream; reconnecting"),
        }
        sleep(RECONNECT_DELAY).await;
    }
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

/// Connects, and refuses a primary whose WAL cannot continue a log that ends at `log_end`.
async fn connect_to_primary(
    options: &StreamOptions,
    identity: WalIdentity,
    log_end: Position,
) -> Result<PrimaryConnection> {
    let connection = timeout(SILENCE_TIMEOUT, PrimaryConnection::connect(options)).await;
    let mut connection = connection.map_err(io::Error::from)??;
    let row = connection.run_command("IDENTIFY_SYSTEM").await?;
    let [system_id, timeline, wal_end, _database] = &row[..] else {
        return Err(ComputeError::Protocol(format!("IDENTIFY_SYSTEM returned {row:?}")));
    };
    if *system_id != identity.system_id.to_string() {
        refuse!(
            "the primary has system id {system_id}, but the cluster holds system id {}",
            identity.system_id
        );
    }
    if *timeline != identity.timeline.to_string() {
        refuse!(
            "the primary is on timeline {timeline}, but the cluster holds timeline {}",
            identity.timeline
        );
    }
    if wal_end.parse::<Lsn>().map_err(ComputeError::Protocol)? < Lsn(log_end) {
        refuse!(
            "the primary's WAL ends at {wal_end}, before the cluster's log, at {}",
            Lsn(log_end)
        );
    }
    Ok(connection)
}

/// Refuses a clone of the primary, which has the same system id and timeline, by comparing the last
/// segment of the log. Each record's CRC covers a link to the previous one.
async fn check_history(
    mut connection: PrimaryConnection,
    client: &Client,
    store: &MetadataStore,
    snapshot: &Snapshot,
    log_end: Position,
) -> Result<()> {
    const UNDEFINED_FILE: &str = "58P01";
    let segment_bytes = u64::from(snapshot.identity.segment_bytes);
    let start = Position(log_end.0.next_multiple_of(segment_bytes) - segment_bytes)
        .max(snapshot.redo_start);
    // Imported WAL can be read only from its start.
    let read_start = if start < store.log_start { snapshot.redo_start } else { start };
    let log = LogReader::new(Some(client), store, read_start);
    match compare_wal(&mut connection, log, start..log_end).await {
        // The slot does not retain a segment that is confirmed to its end.
        Err(ComputeError::Primary { code, .. })
            if code == UNDEFINED_FILE && log_end.0.is_multiple_of(segment_bytes) =>
        {
            Ok(())
        }
        result => result,
    }
}

async fn compare_wal(
    connection: &mut PrimaryConnection,
    mut log: LogReader,
    Range { start: mut position, end }: Range<Position>,
) -> Result<()> {
    connection.run_command(&format!("START_REPLICATION PHYSICAL {}", Lsn(position))).await?;
    let (mut saved_wal, mut primary_wal) = (Bytes::new(), Bytes::new());
    while position < end {
        while saved_wal.is_empty() {
            let skipped_bytes = position.bytes_since(log.get_position()) as usize;
            saved_wal = log.read_wal().await?;
            saved_wal.advance(skipped_bytes.min(saved_wal.len()));
        }
        while primary_wal.is_empty() {
            let message = timeout(SILENCE_TIMEOUT, connection.read_message()).await;
            if let (b'd', body) = message.map_err(io::Error::from)?? {
                primary_wal = extract_wal(body, position)?;
            }
        }
        let length = saved_wal.len().min(primary_wal.len());
        if saved_wal.split_to(length) != primary_wal.split_to(length) {
            refuse!("the primary's WAL differs from the cluster's log after {}", Lsn(position));
        }
        position = position + length as u64;
    }
    Ok(())
}

async fn follow_primary(
    options: &StreamOptions,
    identity: WalIdentity,
    shipper: &mut WalShipper,
    reader_xmin: &watch::Receiver<u64>,
) -> Result<()> {
    let start = shipper.get_submitted_position();
    let mut connection = connect_to_primary(options, identity, start).await?;
    start_replication(&mut connection, &options.slot, start, identity.timeline).await?;
    let mut wal = BytesMut::new();
    let mut status_timer = interval(STATUS_INTERVAL);
    status_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut last_message_time = Instant::now();
    loop {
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
            message = connection.read_message() => {
                match message? {
                    (b'c' | b'C', _) => return Ok(()),
                    (b'd', body) => {
                        let position = shipper.get_submitted_position() + wal.len() as u64;
                        wal.extend_from_slice(&extract_wal(body, position)?);
                        shipper.submit_records(&mut wal).await?;
                    }
                    _ => {}
                }
                last_message_time = Instant::now();
                continue;
            }
        };
        // Page servers answer for every saved position, so it counts as applied too.
        let saved = shipper.get_saved_position().0;
        let fields = [saved, saved, saved, get_timestamp()];
        connection.stream.queue_copy_data(b'r', &fields, &[requests_reply.into()]);
        connection.stream.flush().await?;
    }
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

/// Returns the WAL in a copy data message, which must start at `position`. A keepalive has none.
fn extract_wal(mut body: Bytes, position: Position) -> Result<Bytes> {
    if body.try_get_u8()? != b'w' {
        return Ok(Bytes::new());
    }
    let (start, _end_and_time) = (Position(body.try_get_u64()?), body.try_get_u128()?);
    if start != position {
        let (start, position) = (Lsn(start), Lsn(position));
        return Err(ComputeError::Protocol(format!(
            "received WAL at {start}; expected {position}"
        )));
    }
    Ok(body)
}
