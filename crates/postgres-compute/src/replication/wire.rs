//! The framing of PostgreSQL's protocol: a tag byte, a length that counts itself, and a body.

use std::io;
use std::time::SystemTime;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::error::{ComputeError, Result};

/// A WAL sender's messages have at most 128 KiB of WAL.
const MAX_MESSAGE_BYTES: usize = 1 << 20;

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

pub struct MessageStream {
    socket: Box<dyn Socket>,
    input: BytesMut,
    /// Messages that [`Self::flush`] has yet to send.
    pub output: BytesMut,
}

impl MessageStream {
    pub fn new(socket: Box<dyn Socket>) -> Self {
        Self { socket, input: BytesMut::new(), output: BytesMut::new() }
    }

    /// Returns the next message's tag and body. It is cancel-safe.
    pub async fn read_message(&mut self) -> Result<(u8, Bytes)> {
        loop {
            if let Some(&[tag, ref length @ ..]) = self.input.first_chunk::<5>() {
                let length = u32::from_be_bytes(*length) as usize;
                if !(4..=MAX_MESSAGE_BYTES).contains(&length) {
                    return Err(ComputeError::Protocol(format!("a message has {length} bytes")));
                }
                if self.input.len() > length {
                    self.input.advance(5);
                    return Ok((tag, self.input.split_to(length - 4).freeze()));
                }
            }
            self.input.reserve(256 << 10);
            if self.socket.read_buf(&mut self.input).await? == 0 {
                return Err(io::Error::new(
                    io::ErrorKind::UnexpectedEof,
                    "the connection was closed",
                )
                .into());
            }
        }
    }

    pub fn queue_message(&mut self, tag: u8, write_body: impl FnOnce(&mut BytesMut)) {
        self.output.put_u8(tag);
        let length_offset = self.output.len();
        self.output.put_u32(0);
        write_body(&mut self.output);
        let length = (self.output.len() - length_offset) as u32;
        self.output[length_offset..][..4].copy_from_slice(&length.to_be_bytes());
    }

    /// Queues a replication message: `kind`, 64-bit `fields` and a `payload`, as copy data.
    pub fn queue_copy_data(&mut self, kind: u8, fields: &[u64], payload: &[u8]) {
        self.queue_message(b'd', |body| {
            body.put_u8(kind);
            fields.iter().for_each(|&field| body.put_u64(field));
            body.put_slice(payload);
        });
    }

    pub async fn flush(&mut self) -> Result<()> {
        self.socket.write_all_buf(&mut self.output).await?;
        Ok(self.socket.flush().await?)
    }
}

/// Returns the time as PostgreSQL counts it: in microseconds since the year 2000.
pub fn get_timestamp() -> u64 {
    const EPOCH_UNIX_MICROS: u64 = 946_684_800_000_000;
    let unix_micros = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    unix_micros.saturating_sub(EPOCH_UNIX_MICROS)
}
