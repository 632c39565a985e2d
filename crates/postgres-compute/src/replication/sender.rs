//! Sends the saved log to a read node's stock WAL receiver, as a primary's WAL sender would.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use futures_util::FutureExt;
use surgepage_format::Position;
use surgepage_postgres::{Lsn, WalIdentity};
use surgepage_postgres_process::TESTED_VERSION;
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::wire::{MessageStream, get_timestamp};
use crate::error::{ComputeError, Result};
use crate::log_reader::LogReader;

/// How much WAL a read node stores ahead of its replay.
const MAX_UNREPLAYED_BYTES: u64 = 256 << 20;
/// Batches that have already arrived are joined into one write of about this size.
const WRITE_BYTES: usize = 256 << 10;
const REPLAY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// With `wal_receiver_status_interval = 0`, a receiver reports only on request.
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// What the WAL receiver has reported.
#[derive(Clone, Copy, Default)]
pub struct Feedback {
    /// The end of the WAL in its `pg_wal`.
    pub flushed: Position,
    /// The end of the WAL that its server has replayed.
    pub replayed: Position,
    /// The oldest xmin of its server's queries, with the epoch in the high half, or 0.
    pub xmin: u64,
}

pub struct WalSender {
    stream: MessageStream,
    /// The end of the WAL that has been queued.
    position: Position,
}

impl WalSender {
    /// Answers the receiver's commands until it has asked for WAL.
    pub async fn accept(mut socket: UnixStream, identity: WalIdentity) -> Result<Self> {
        // The startup message has no tag. The directory's permissions authenticate the peer.
        let startup_bytes = socket.read_u32().await?.saturating_sub(4);
        tokio::io::copy(&mut (&mut socket).take(startup_bytes.into()), &mut tokio::io::sink())
            .await?;
        let mut stream = MessageStream::new(Box::new(socket));
        stream.queue_message(b'R', |body| body.put_u32(0));
        stream.queue_message(b'S', |body| {
            body.put(format!("server_version\0{TESTED_VERSION}\0").as_bytes())
        });
        loop {
            stream.queue_message(b'Z', |body| body.put_u8(b'I'));
            stream.flush().await?;
            let (_, body) = stream.read_message().await?;
            let command = String::from_utf8_lossy(&body);
            match command.split([' ', '\0']).collect::<Vec<_>>()[..] {
                ["IDENTIFY_SYSTEM", ..] => queue_identity(&mut stream, identity),
                ["START_REPLICATION", start, ..] => {
                    let Lsn(position) = start.parse().map_err(ComputeError::Protocol)?;
                    stream.queue_message(b'W', |body| body.put_bytes(0, 3));
                    stream.flush().await?;
                    return Ok(Self { stream, position });
                }
                _ => return Err(ComputeError::Protocol(format!("unexpected command {command:?}"))),
            }
        }
    }

    /// Returns where the next WAL must start.
    pub fn get_position(&self) -> Position {
        self.position
    }

    pub async fn send_wal(&mut self, wal: &[u8]) -> Result<()> {
        self.queue_wal(wal);
        self.stream.flush().await
    }

    /// Sends `log`, which is at the current position, until the receiver ends the stream.
    pub async fn send_log(
        mut self,
        mut log: LogReader,
        feedback: &watch::Sender<Feedback>,
    ) -> Result<()> {
        // Replay needs all of a large record, whatever its size.
        let mut record_end = Position(0);
        let mut request_time = Instant::now();
        loop {
            let has_room =
                record_end.bytes_since(feedback.borrow().replayed) < MAX_UNREPLAYED_BYTES;
            let interval = if has_room { STATUS_INTERVAL } else { REPLAY_POLL_INTERVAL };
            tokio::select! {
                // Reading first keeps the receiver from blocking on its replies.
                biased;
                message = self.stream.read_message() => match message? {
                    (b'd', body) => record_feedback(body, feedback)?,
                    _ => return Ok(()),
                },
                () = sleep_until(request_time + interval) => {
                    // A keepalive that requests a reply.
                    self.stream.queue_copy_data(b'k', &[self.position.0, get_timestamp()], &[1]);
                    self.stream.flush().await?;
                    request_time = Instant::now();
                }
                wal = log.read_wal(), if has_room => {
                    let mut wal = Vec::from(wal?);
                    while wal.len() < WRITE_BYTES
                        && let Some(next_wal) = log.read_wal().now_or_never()
                    {
                        wal.extend_from_slice(&next_wal?);
                    }
                    record_end = log.get_record_end();
                    self.send_wal(&wal).await?;
                }
            }
        }
    }

    fn queue_wal(&mut self, wal: &[u8]) {
        let end = self.position + wal.len() as u64;
        self.stream.queue_copy_data(b'w', &[self.position.0, end.0, get_timestamp()], wal);
        self.position = end;
    }
}

fn queue_identity(stream: &mut MessageStream, identity: WalIdentity) {
    let columns = [identity.system_id.to_string(), identity.timeline.to_string(), "0/0".to_owned()];
    stream.queue_message(b'T', |body| {
        body.put_u16(columns.len() as u16);
        // Each column has an empty name, no table or type, and the text format.
        body.put_bytes(0, 19 * columns.len());
    });
    stream.queue_message(b'D', |body| {
        body.put_u16(columns.len() as u16);
        for column in &columns {
            body.put_u32(column.len() as u32);
            body.put_slice(column.as_bytes());
        }
    });
    stream.queue_message(b'C', |body| body.put_slice(b"IDENTIFY_SYSTEM\0"));
}

fn record_feedback(mut body: Bytes, sender: &watch::Sender<Feedback>) -> Result<()> {
    let mut feedback = *sender.borrow();
    match (body.try_get_u8()?, body.try_get_u64()?) {
        (b'r', _written) => {
            feedback.flushed = feedback.flushed.max(Position(body.try_get_u64()?));
            feedback.replayed = Position(body.try_get_u64()?);
        }
        // The message has the xmin and the catalog xmin of slots, each before its epoch.
        (b'h', _time) => {
            let xmins = [body.try_get_u64()?, body.try_get_u64()?].map(|xmin| xmin.rotate_left(32));
            feedback.xmin = xmins.into_iter().filter(|&xmin| xmin as u32 != 0).min().unwrap_or(0);
        }
        _ => {}
    }
    sender.send_replace(feedback);
    Ok(())
}
