//! The process's blocking connections to the agent.
//!
//! The postmaster never makes a request, so no child inherits a connection.

use std::cell::Cell;
use std::io::{self, IoSliceMut, Read, Write};
use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use crate::cancellation::try_abandon_read;
use crate::message::{FAILURE, PAGE_SOCKET_NAME, Request, SOCKET_NAME, UNAVAILABLE};
use crate::postgres;
use crate::reply_polling::poll_for_reply;
use crate::retention::Page;

const SOCKET_NAMES: [&str; 2] = [SOCKET_NAME, PAGE_SOCKET_NAME];
const ECANCELED: i32 = 125;
/// How often a process that waits for pages checks for an interrupt.
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct AgentSocket(UnixStream);

impl AgentSocket {
    pub fn connect(name: &str) -> io::Result<Self> {
        // The call blocks while the agent's backlog is full.
        let socket = loop {
            match UnixStream::connect(name) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => break result?,
            }
        };
        socket.set_read_timeout((name == PAGE_SOCKET_NAME).then_some(INTERRUPT_POLL_INTERVAL))?;
        Ok(Self(socket))
    }

    pub fn write_request(&mut self, request: Request) -> io::Result<()> {
        self.0.write_all(&request.encode())
    }

    /// Receives `pages` without an intermediate copy.
    fn read_reply(&mut self, pages: &mut [&mut Page]) -> io::Result<u64> {
        let (mut value, mut received_bytes) = ([0; 8], 0);
        while u64::from_le_bytes(value) < UNAVAILABLE {
            let mut buffers = vec![IoSliceMut::new(&mut value)];
            buffers.extend(pages.iter_mut().map(|page| IoSliceMut::new(*page)));
            let mut remaining = &mut buffers[..];
            IoSliceMut::advance_slices(&mut remaining, received_bytes);
            if remaining.is_empty() {
                return Ok(u64::from_le_bytes(value));
            }
            match self.read_vectored(remaining) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => received_bytes += result?,
            }
        }
        Err(match u64::from_le_bytes(value) {
            FAILURE => io::Error::other("the agent has logged the cause"),
            _ => io::ErrorKind::TimedOut.into(),
        })
    }
}

impl Read for AgentSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_vectored(&mut [IoSliceMut::new(buffer)])
    }

    fn read_vectored(&mut self, buffers: &mut [IoSliceMut]) -> io::Result<usize> {
        loop {
            match self.0.read_vectored(buffers) {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                Err(_) if try_abandon_read() => {
                    return Err(io::Error::from_raw_os_error(ECANCELED));
                }
                Err(_) => {}
                Ok(length) => return Ok(length),
            }
        }
    }
}

thread_local! {
    static CONNECTIONS: ManuallyDrop<[Cell<Option<AgentSocket>>; SOCKET_NAMES.len()]> =
        const { ManuallyDrop::new([Cell::new(None), Cell::new(None)]) };
}

/// Sends `request`, reads the reply's pages into `pages`, and returns the reply's value.
pub fn send_request(request: Request, pages: &mut [&mut Page]) -> io::Result<u64> {
    let index = usize::from(matches!(request, Request::ReadPages { .. }));
    // Any failure drops the connection, so a reply is never matched with another request.
    let mut exchange_messages = |mut connection: AgentSocket| -> io::Result<u64> {
        connection.write_request(request)?;
        if pages.len() == 1 && !postgres::is_io_worker() {
            poll_for_reply(connection.0.as_raw_fd());
        }
        let value = connection.read_reply(pages)?;
        CONNECTIONS.with(|connections| connections[index].set(Some(connection)));
        Ok(value)
    };
    if let Some(connection) = CONNECTIONS.with(|connections| connections[index].take()) {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        match exchange_messages(connection) {
            // An agent that is short of descriptors closes a connection after its first reply.
            Err(error) if matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) => {}
            result => return result,
        }
    }
    exchange_messages(AgentSocket::connect(SOCKET_NAMES[index])?)
}
