//! The socket under a TLS connection, adapted to make few and cheap system calls.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Buf;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::receive_buffer::ReceiveBuffer;

pub(crate) struct TlsSocket {
    pub socket: TcpStream,
    /// rustls reads 4 KiB at a time. The buffer makes one system call of many such reads.
    ciphertext: ReceiveBuffer,
}

impl TlsSocket {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, ciphertext: ReceiveBuffer::default() }
    }
}

impl AsyncRead for TlsSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, ciphertext } = self.get_mut();
        if ciphertext.bytes.is_empty() {
            ready!(ciphertext.poll_fill(socket, None, context))?;
        }
        let byte_count = ciphertext.bytes.len().min(output.remaining());
        output.put_slice(&ciphertext.bytes[..byte_count]);
        ciphertext.bytes.advance(byte_count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        records: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match records {
            // `send` takes a shorter path through the kernel than `writev`.
            [record] => self.poll_write(context, record),
            _ => Pin::new(&mut self.socket).poll_write_vectored(context, records),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
