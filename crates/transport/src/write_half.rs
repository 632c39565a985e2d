//! The sending direction of a socket, with or without TLS.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use rustix::net::{SendFlags, Shutdown, send, sendmsg, shutdown};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;

use crate::credential::PeerCredential;
use crate::tls_session::RecordSealer;

/// How much ciphertext is prepared for one system call.
const MAX_CIPHERTEXT_BYTES: usize = 240 << 10;

const MAX_SLICES: usize = 64;

thread_local! {
    /// All connections of a thread encrypt into this buffer, so it stays in the CPU cache.
    pub(crate) static CIPHERTEXT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct WriteHalf {
    socket: OwnedWriteHalf,
    tls: Option<TlsOutput>,
}

struct TlsOutput {
    sealer: RecordSealer,
    credential: Arc<PeerCredential>,
    /// The ciphertext that the socket did not accept.
    unsent: Bytes,
}

impl WriteHalf {
    pub fn new(socket: OwnedWriteHalf, tls: Option<(RecordSealer, Arc<PeerCredential>)>) -> Self {
        let tls =
            tls.map(|(sealer, credential)| TlsOutput { sealer, credential, unsent: Bytes::new() });
        Self { socket, tls }
    }

    /// Returns the bytes that an unfinished write has consumed but not sent.
    pub fn get_unsent_bytes(&self) -> usize {
        self.tls.as_ref().map_or(0, |tls| tls.unsent.len())
    }

    /// Sends `bytes`, advancing past what it consumes. After `WouldBlock`, another write must
    /// follow even if `bytes` is empty.
    #[inline]
    pub fn try_write_all(&mut self, bytes: &mut impl Buf) -> io::Result<()> {
        send_plaintext(self.socket.as_ref(), &mut self.tls, bytes)
    }

    /// Like [`Self::try_write_all`], but waits for the socket. It is cancel-safe.
    pub async fn write_all(&mut self, bytes: &mut impl Buf) -> io::Result<()> {
        let socket = self.socket.as_ref();
        socket.async_io(Interest::WRITABLE, || send_plaintext(socket, &mut self.tls, bytes)).await
    }

    /// Ends both directions, and makes the kernel discard its buffers once the socket is closed.
    pub fn reset_connection(&self) {
        // The connection may have ended already.
        let _ = self.socket.as_ref().set_zero_linger();
        let _ = shutdown(self.socket.as_ref(), Shutdown::Both);
    }

    /// Ends the stream. The previous write must have finished.
    pub async fn shut_down(&mut self) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            let mut alert = Vec::new();
            tls.sealer.seal_closing_alert(&mut alert)?;
            self.socket.write_all(&alert).await?;
        }
        self.socket.shutdown().await
    }
}

#[inline]
fn send_plaintext(
    socket: &TcpStream,
    tls: &mut Option<TlsOutput>,
    plaintext: &mut impl Buf,
) -> io::Result<()> {
    let Some(TlsOutput { sealer, credential, unsent }) = tls else {
        return send_all(socket, plaintext);
    };
    // The shutdown also ends the reader's wait.
    credential.check_trust().inspect_err(|_| _ = shutdown(socket, Shutdown::Both))?;
    if !unsent.is_empty() {
        send_all(socket, unsent)?;
        *unsent = Bytes::new();
    }
    CIPHERTEXT.with_borrow_mut(|ciphertext| {
        while plaintext.has_remaining() {
            ciphertext.clear();
            while plaintext.has_remaining() && ciphertext.len() < MAX_CIPHERTEXT_BYTES {
                sealer.seal_data(plaintext, ciphertext)?;
            }
            let mut rest = &ciphertext[..];
            send_all(socket, &mut rest).inspect_err(|_| *unsent = Bytes::copy_from_slice(rest))?;
        }
        Ok(())
    })
}

#[inline]
fn send_all(socket: &TcpStream, bytes: &mut impl Buf) -> io::Result<()> {
    while bytes.has_remaining() {
        // `send` takes a shorter path through the kernel than `sendmsg`.
        let byte_count = if bytes.chunk().len() == bytes.remaining() {
            send(socket, bytes.chunk(), SendFlags::NOSIGNAL)?
        } else {
            let mut slices = [IoSlice::new(&[]); MAX_SLICES];
            let slice_count = bytes.chunks_vectored(&mut slices);
            sendmsg(socket, &slices[..slice_count], &mut Default::default(), SendFlags::NOSIGNAL)?
        };
        bytes.advance(byte_count);
    }
    Ok(())
}
