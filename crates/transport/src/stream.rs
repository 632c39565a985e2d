//! A TCP socket with or without TLS.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use crate::tls_socket::TlsSocket;

/// Keepalive probes free the connections of a machine that lost power.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(5))
    .with_retries(3);

/// How much ciphertext rustls prepares for one system call.
const TLS_WRITE_BUFFER_BYTES: usize = 256 << 10;

// A plaintext half is not boxed, which saves a cache miss for each message.
pub(crate) type ReadHalf = Either<OwnedReadHalf, Box<dyn AsyncRead + Send + Sync + Unpin>>;
pub(crate) type WriteHalf = Either<OwnedWriteHalf, Box<dyn AsyncWrite + Send + Unpin>>;

pub(crate) enum Stream {
    Plain(TcpStream),
    Tls(Box<TlsStream<TlsSocket>>),
}

/// Creates a socket for `address`. A listener's connections inherit its congestion control.
///
/// It prefers Reno, because BBR paces each reply with a timer (journal/socket-cpu.md).
pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A host that forbids Reno keeps its default, which costs only CPU time.
    let _ = SockRef::from(&socket).set_tcp_congestion(b"reno");
    Ok(socket)
}

pub(crate) fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

impl Stream {
    pub fn get_socket(&mut self) -> &mut TcpStream {
        match self {
            Self::Plain(socket) => socket,
            Self::Tls(stream) => &mut stream.get_mut().0.socket,
        }
    }

    /// Returns a second descriptor of the socket.
    pub fn duplicate_socket(&mut self) -> io::Result<std::net::TcpStream> {
        Ok(SockRef::from(&*self.get_socket()).try_clone()?.into())
    }

    /// Moves the socket's readiness events to the current runtime.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        // The socket keeps its descriptor number, on which its admission was based.
        let placeholder = TcpStream::from_std(self.duplicate_socket()?)?;
        let socket = std::mem::replace(self.get_socket(), placeholder);
        *self.get_socket() = TcpStream::from_std(socket.into_std()?)?;
        Ok(())
    }

    pub async fn read_exact(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Plain(socket) => socket.read_exact(buffer).await,
            Self::Tls(stream) => stream.read_exact(buffer).await,
        }
    }

    pub fn into_halves(self) -> (ReadHalf, WriteHalf) {
        match self {
            Self::Plain(socket) => {
                let (read_half, write_half) = socket.into_split();
                (Either::Left(read_half), Either::Left(write_half))
            }
            Self::Tls(mut stream) => {
                match &mut *stream {
                    TlsStream::Client(stream) => {
                        stream.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BUFFER_BYTES))
                    }
                    TlsStream::Server(stream) => {
                        stream.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BUFFER_BYTES))
                    }
                }
                let (read_half, write_half) = tokio::io::split(stream);
                (Either::Right(Box::new(read_half)), Either::Right(Box::new(write_half)))
            }
        }
    }
}
