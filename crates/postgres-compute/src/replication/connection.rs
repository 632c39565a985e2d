//! An authenticated physical replication connection to a stock primary.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes};
use postgres_protocol::message::frontend;
use surgepage_format::Position;
use surgepage_postgres::Lsn;
use surgepage_postgres_process::{MAJOR_VERSION, is_supported_version};
use tokio::time::timeout;

use super::authentication::Authentication;
use super::parameters::ConnectionParameters;
use super::socket::open_socket;
use super::wire::{MessageStream, get_timestamp};
use crate::error::{ComputeError, Result, refuse};

/// Where a stream comes from.
pub struct StreamOptions {
    /// The primary's address and credentials. `application_name` defaults to `surgepage`.
    pub primary: ConnectionParameters,
    /// The physical replication slot, which is created if it does not exist.
    pub slot: String,
}

/// How long a primary may send nothing before its connection counts as failed.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// What a primary sends after `START_REPLICATION`.
pub enum StreamMessage {
    Wal(Bytes),
    Keepalive,
    /// A keepalive that requests a status.
    ReplyRequest,
    End,
}

pub struct PrimaryConnection {
    pub stream: MessageStream,
}

impl PrimaryConnection {
    /// Connects, and refuses a server of another major version.
    pub async fn connect(options: &StreamOptions) -> Result<Self> {
        let duration = options.primary.connect_timeout.unwrap_or(SILENCE_TIMEOUT);
        timeout(duration, Self::start_session(&options.primary)).await.map_err(|_| {
            let reason = format!("the primary did not accept the connection within {duration:?}");
            io::Error::new(io::ErrorKind::TimedOut, reason)
        })?
    }

    async fn start_session(parameters: &ConnectionParameters) -> Result<Self> {
        let (socket, channel_binding) = open_socket(parameters).await?;
        let mut connection = Self { stream: MessageStream::new(socket) };
        let fields = [
            ("replication", "true"),
            ("user", &parameters.user),
            ("application_name", &parameters.application_name),
            ("options", &parameters.options),
        ];
        let fields = fields.into_iter().filter(|(_, value)| !value.is_empty());
        frontend::startup_message(fields, &mut connection.stream.output)?;
        let mut state = Authentication::NotStarted(channel_binding);
        while !matches!(state, Authentication::Accepted) {
            connection.stream.flush().await?;
            if let (b'R', request) = connection.read_message().await? {
                state = state.answer_request(parameters, request, &mut connection.stream.output)?;
            }
        }
        let mut settings = HashMap::new();
        loop {
            let (tag, body) = connection.read_message().await?;
            match (tag, String::from_utf8_lossy(&body).trim_end_matches('\0').split_once('\0')) {
                (b'Z', _) => return check_session_kind(parameters, &settings).map(|()| connection),
                (b'S', Some(("server_version", version))) if !is_supported_version(version) => {
                    refuse!(
                        "the primary runs PostgreSQL {version}, but surgepage needs {MAJOR_VERSION}.x"
                    )
                }
                (b'S', Some((name, value))) => {
                    drop(settings.insert(name.to_owned(), value.to_owned()))
                }
                _ => {}
            }
        }
    }

    /// Runs `command` until it ends or starts to stream, and returns the columns of its one row.
    pub async fn run_command(&mut self, command: &str) -> Result<Vec<String>> {
        frontend::query(command, &mut self.stream.output)?;
        self.stream.flush().await?;
        let mut columns = Vec::new();
        loop {
            match self.read_message().await? {
                (b'Z' | b'W', _) => return Ok(columns),
                (b'D', row) => columns = decode_row(&row)?,
                _ => {}
            }
        }
    }

    /// Returns the next message of a stream whose WAL continues at `position`. It is cancel-safe.
    pub async fn read_stream_message(&mut self, position: Position) -> Result<StreamMessage> {
        match self.read_message().await? {
            (b'c' | b'C', _) => Ok(StreamMessage::End),
            (b'd', body) => decode_copy_data(body, position),
            _ => Ok(StreamMessage::Keepalive),
        }
    }

    /// Returns the stream's next WAL, which starts at `position`. It releases no waiting commit.
    pub async fn read_unconfirmed_wal(&mut self, position: Position) -> Result<Bytes> {
        loop {
            match self.read_stream_message(position).await? {
                StreamMessage::Wal(bytes) => return Ok(bytes),
                StreamMessage::Keepalive => {}
                StreamMessage::ReplyRequest => {
                    self.queue_status(Position(0), Position(0), false);
                    self.stream.flush().await?;
                }
                StreamMessage::End => {
                    return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
                }
            }
        }
    }

    /// Queues a standby status. Page servers answer for every `saved` position, so it counts as
    /// written and applied. The slot moves to `flushed`, backwards too.
    pub fn queue_status(&mut self, saved: Position, flushed: Position, requests_reply: bool) {
        let fields = [saved.0, flushed.0, saved.0, get_timestamp()];
        self.stream.queue_copy_data(b'r', &fields, &[requests_reply.into()]);
    }

    /// Ends the stream and discards its remaining WAL, so that another command can follow.
    pub async fn stop_replication(&mut self) -> Result<()> {
        frontend::copy_done(&mut self.stream.output);
        self.stream.flush().await?;
        while self.read_message().await?.0 != b'Z' {}
        Ok(())
    }

    /// Returns the next message, or the error that it reports. It is cancel-safe.
    async fn read_message(&mut self) -> Result<(u8, Bytes)> {
        let (tag, body) = apply_silence_timeout(self.stream.read_message()).await?;
        if tag != b'E' {
            return Ok((tag, body));
        }
        let fields = String::from_utf8_lossy(&body);
        let find_field =
            |key| fields.split('\0').find_map(|field| field.strip_prefix(key)).unwrap_or_default();
        Err(ComputeError::Primary {
            code: find_field('C').to_owned(),
            message: find_field('M').to_owned(),
        })
    }
}

fn check_session_kind(
    parameters: &ConnectionParameters,
    settings: &HashMap<String, String>,
) -> Result<()> {
    let is_on = |name| settings.get(name).is_some_and(|value| value == "on");
    let is_read_only = is_on("in_hot_standby") || is_on("default_transaction_read_only");
    let role = if is_on("in_hot_standby") { "standby" } else { "primary" };
    let access = if is_read_only { "read-only" } else { "read-write" };
    let expected = parameters.target_session_attrs;
    if !["any", "prefer-standby", role, access].contains(&expected) {
        refuse!("target_session_attrs={expected}, but the server is a {access} {role}");
    }
    Ok(())
}

async fn apply_silence_timeout<T>(operation: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(SILENCE_TIMEOUT, operation).await.map_err(io::Error::from)?
}

/// Decodes a keepalive, or WAL that must start at `position`.
fn decode_copy_data(mut body: Bytes, position: Position) -> Result<StreamMessage> {
    if body.try_get_u8()? != b'w' {
        let requests_reply = body.last() == Some(&1);
        return Ok(if requests_reply {
            StreamMessage::ReplyRequest
        } else {
            StreamMessage::Keepalive
        });
    }
    let (start, _end_and_time) = (Position(body.try_get_u64()?), body.try_get_u128()?);
    if start != position {
        let (start, position) = (Lsn(start), Lsn(position));
        return Err(ComputeError::Protocol(format!(
            "received WAL at {start}; expected {position}"
        )));
    }
    Ok(StreamMessage::Wal(body))
}

/// Decodes a row of text columns. NULL becomes the empty string.
fn decode_row(mut row: &[u8]) -> Result<Vec<String>> {
    let decode_column = |row: &mut &[u8]| {
        let length = row.try_get_i32()?.max(0) as usize;
        let value = row
            .split_off(..length)
            .ok_or_else(|| ComputeError::Protocol("a row is truncated".to_owned()))?;
        Ok(String::from_utf8_lossy(value).into_owned())
    };
    (0..row.try_get_u16()?).map(|_| decode_column(&mut row)).collect()
}
