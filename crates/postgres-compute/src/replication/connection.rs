//! An authenticated physical replication connection to a stock primary.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use surgepage_format::Position;
use surgepage_postgres::Lsn;
use surgepage_postgres_process::TESTED_VERSION;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::timeout;
use tokio_postgres::config::{Host, SslMode};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use super::StreamOptions;
use super::wire::{MessageStream, Socket, get_timestamp};
use crate::error::{ComputeError, Result, WithPath, refuse};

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
    /// Connects, and refuses a server of an untested version.
    pub async fn connect(options: &StreamOptions) -> Result<Self> {
        let socket = apply_silence_timeout(open_socket(options)).await?;
        let mut connection = Self { stream: MessageStream::new(socket) };
        let user = options.primary.get_user().unwrap_or("postgres");
        let name = options.primary.get_application_name().unwrap_or("surgepage");
        let parameters = [("user", user), ("replication", "true"), ("application_name", name)];
        frontend::startup_message(parameters, &mut connection.stream.output)?;
        connection.authenticate(user, options.primary.get_password()).await?;
        loop {
            let (tag, body) = connection.read_message().await?;
            if tag == b'Z' {
                return Ok(connection);
            }
            if let Some(value) = String::from_utf8_lossy(&body).strip_prefix("server_version\0")
                && let Some(version) = value.split([' ', '\0']).next()
                && version != TESTED_VERSION
            {
                refuse!(
                    "the primary runs PostgreSQL {version}, but the only tested version is {TESTED_VERSION}"
                );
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

    async fn authenticate(&mut self, user: &str, password: Option<&[u8]>) -> Result<()> {
        const ACCEPTED: u32 = 0;
        const MD5_PASSWORD: u32 = 5;
        const SASL_START: u32 = 10;
        const SASL_CONTINUE: u32 = 11;
        const SASL_FINAL: u32 = 12;
        let mut scram =
            ScramSha256::new(password.unwrap_or_default(), ChannelBinding::unsupported());
        let mut awaits_server_signature = false;
        loop {
            self.stream.flush().await?;
            let (b'R', mut body) = self.read_message().await? else { continue };
            let output = &mut self.stream.output;
            match (body.try_get_u32()?, password) {
                (ACCEPTED, _) if awaits_server_signature => {
                    refuse!("the primary ended SCRAM authentication without its signature")
                }
                (ACCEPTED, _) => return Ok(()),
                (_, None) => refuse!("the primary requires a password for {user}: set PGPASSWORD"),
                (MD5_PASSWORD, Some(password)) => {
                    let hash =
                        md5_hash(user.as_bytes(), password, body.try_get_u32()?.to_be_bytes());
                    frontend::password_message(hash.as_bytes(), output)?;
                }
                (SASL_START, _) => {
                    awaits_server_signature = true;
                    frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), output)?
                }
                (SASL_CONTINUE, _) => {
                    scram.update(&body)?;
                    frontend::sasl_response(scram.message(), output)?;
                }
                (SASL_FINAL, _) => {
                    scram.finish(&body)?;
                    awaits_server_signature = false;
                }
                (method, _) => {
                    refuse!("authentication method {method} is not supported: use scram-sha-256")
                }
            }
        }
    }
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

async fn open_socket(options: &StreamOptions) -> Result<Box<dyn Socket>> {
    let port = options.primary.get_ports().first().copied().unwrap_or(5432);
    let host = match (options.primary.get_hosts(), options.primary.get_hostaddrs()) {
        ([Host::Tcp(host)], []) => host,
        ([Host::Unix(directory)], []) => {
            let path = directory.join(format!(".s.PGSQL.{port}"));
            return Ok(Box::new(UnixStream::connect(&path).await.with_path(&path)?));
        }
        _ => refuse!("the primary's connection string must have exactly one host and no hostaddr"),
    };
    let socket = TcpStream::connect((host.as_str(), port)).await.map_err(|error| {
        io::Error::new(error.kind(), format!("cannot connect to {host}:{port}: {error}"))
    })?;
    socket.set_nodelay(true)?;
    match (&options.root_certificate, options.primary.get_ssl_mode()) {
        (_, SslMode::Disable) => Ok(Box::new(socket)),
        (Some(path), _) => start_tls(socket, host, path).await,
        (None, SslMode::Prefer) if socket.peer_addr()?.ip().is_loopback() => Ok(Box::new(socket)),
        (None, _) => {
            refuse!("TLS to {host} needs --root-certificate; for plaintext, use sslmode=disable")
        }
    }
}

/// Verifies the server's certificate and host name, as `sslmode=verify-full` does.
async fn start_tls(mut socket: TcpStream, host: &str, root_path: &Path) -> Result<Box<dyn Socket>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(root_path)
        .and_then(Iterator::collect)
        .map_err(io::Error::other)
        .with_path(root_path)?;
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    if socket.read_u8().await? != b'S' {
        refuse!("the primary at {host} does not accept TLS");
    }
    let config = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let server_name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    Ok(Box::new(TlsConnector::from(Arc::new(config)).connect(server_name, socket).await?))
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
