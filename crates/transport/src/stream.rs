//! A TCP socket with or without TLS.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpSocket, TcpStream};

use crate::credential::PeerCredential;
use crate::receive_buffer::ReceiveBuffer;
use crate::tls_session::{RecordOpener, RecordSealer};
use crate::write_half::WriteHalf;

/// Keepalive probes free the connections of a machine that lost power.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(5))
    .with_retries(3);

pub(crate) type ReadHalf = (OwnedReadHalf, ReceiveBuffer);

pub(crate) struct Stream {
    socket: TcpStream,
    input: ReceiveBuffer,
    sealer: Option<RecordSealer>,
    /// Present with TLS.
    pub credential: Option<Arc<PeerCredential>>,
}

/// Creates a socket for `address`. A listener's connections inherit its congestion control.
///
/// It prefers Reno, because BBR paces each reply with a timer (journal/design/store/socket-cpu.md).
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
    pub fn without_tls(socket: TcpStream) -> Self {
        Self { socket, input: ReceiveBuffer::new(None), sealer: None, credential: None }
    }

    pub fn with_tls(
        socket: TcpStream,
        opener: RecordOpener,
        sealer: RecordSealer,
        credential: PeerCredential,
    ) -> Self {
        let input = ReceiveBuffer::new(Some(opener));
        Self { socket, input, sealer: Some(sealer), credential: Some(credential.into()) }
    }

    pub fn get_socket(&mut self) -> &mut TcpStream {
        &mut self.socket
    }

    /// Returns a second descriptor of the socket.
    fn duplicate_socket(&mut self) -> io::Result<std::net::TcpStream> {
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

    pub async fn read_exact(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        while self.input.bytes.len() < buffer.len() {
            if poll_fn(|context| self.input.poll_fill(&mut self.socket, None, context)).await? == 0
            {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        self.input.bytes.copy_to_slice(buffer);
        self.input.shrink_to_fit();
        Ok(())
    }

    pub fn into_halves(self) -> (ReadHalf, WriteHalf) {
        let (read_half, write_half) = self.socket.into_split();
        ((read_half, self.input), WriteHalf::new(write_half, self.sealer.zip(self.credential)))
    }
}

/// Returns both ends of a connection whose small buffers make large writes partial.
#[cfg(test)]
pub(crate) async fn create_socket_pair() -> (TcpStream, TcpStream) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (server, _) = listener.accept().await.unwrap();
    for socket in [&client, &server] {
        configure_socket(socket).unwrap();
        SockRef::from(socket).set_send_buffer_size(64 << 10).unwrap();
        SockRef::from(socket).set_recv_buffer_size(64 << 10).unwrap();
    }
    (client, server)
}
