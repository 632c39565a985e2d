//! A limit on the memory that a group of connections holds while they wait.
//!
//! A limit for each connection is not enough, because thousands of peers can stop reading.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

/// A connection whose peer has read nothing for this long gives way to output that waits for room.
const STALL_TIME: Duration = Duration::from_millis(500);

/// One slow connection at a time is exempt from that, while its peer reads anything in this time.
/// Slow connections would otherwise displace each other, and exempting all would stop the fast ones.
const SLOW_STALL_TIME: Duration = Duration::from_secs(2);

/// The start of a wait, and a sequence number.
type WaitId = (Instant, u64);

/// While the backlogs of its connections exceed the limit, it closes the one that has waited longest.
pub struct BacklogLimit {
    max_bytes: usize,
    table: Mutex<BacklogTable>,
}

struct Backlog {
    byte_count: usize,
    abort_signal: Weak<Notify>,
    /// When the peer last read a part of the blocked output.
    read_time: Option<Instant>,
}

#[derive(Default)]
struct BacklogTable {
    backlogs: BTreeMap<WaitId, Backlog>,
    /// The abort signal of the connection that has [`SLOW_STALL_TIME`], until its backlog ends.
    exempt_connection: Option<Weak<Notify>>,
    total_bytes: usize,
    wait_count: u64,
    closed_count: u64,
}

impl BacklogTable {
    fn remove_backlog(&mut self, wait_number: Option<WaitId>) {
        if let Some(backlog) = wait_number.and_then(|number| self.backlogs.remove(&number)) {
            self.total_bytes -= backlog.byte_count;
        }
    }

    fn end_exemption(&mut self, abort_signal: &Weak<Notify>) {
        self.exempt_connection.take_if(|signal| signal.ptr_eq(abort_signal));
    }

    /// Returns the oldest wait of at least `min_wait`, other than that of the exempt connection.
    fn find_stalled_wait(&mut self, min_wait: Duration) -> Option<WaitId> {
        let mut waits = self.backlogs.iter().take_while(|(id, _)| id.0.elapsed() >= min_wait);
        let (id, _) = waits.find(|(_, backlog)| {
            let is_reading = backlog.read_time.is_some_and(|time| time.elapsed() < SLOW_STALL_TIME);
            !(is_reading
                && !min_wait.is_zero()
                && (self.exempt_connection.get_or_insert_with(|| backlog.abort_signal.clone()))
                    .ptr_eq(&backlog.abort_signal))
        })?;
        Some(*id)
    }

    /// Closes the connections that have waited for `min_wait`, oldest first, down to `max_bytes`.
    fn close_stalled_connections(&mut self, max_bytes: usize, min_wait: Duration) {
        while self.total_bytes > max_bytes
            && let Some(id) = self.find_stalled_wait(min_wait)
            && let Some(Backlog { byte_count, abort_signal, .. }) = self.backlogs.remove(&id)
        {
            self.end_exemption(&abort_signal);
            self.total_bytes -= byte_count;
            self.closed_count += 1;
            if self.closed_count.is_power_of_two() {
                tracing::warn!(
                    max_backlog_bytes = max_bytes,
                    closed_count = self.closed_count,
                    "closing the connection that has stalled longest, to free its buffers"
                );
            }
            abort_signal.upgrade().inspect(|signal| signal.notify_one());
        }
    }
}

impl BacklogLimit {
    /// Creates a limit, which [`crate::Connection::limit_backlog`] applies.
    pub fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_bytes, table: Mutex::default() })
    }

    /// Returns how many outputs of `byte_count` bytes fit into half of the limit, which leaves the
    /// rest to output that cannot wait. If none does, it first closes stalled connections.
    pub fn make_room(&self, byte_count: usize) -> usize {
        let (mut table, max_bytes) = (self.lock_table(), self.max_bytes / 2);
        let byte_count = byte_count.clamp(1, max_bytes);
        table.close_stalled_connections(max_bytes - byte_count, STALL_TIME);
        max_bytes.saturating_sub(table.total_bytes) / byte_count
    }

    /// Returns whether the backlogs are within the half of the limit that [`Self::make_room`] uses.
    pub fn is_within_half(&self) -> bool {
        self.lock_table().total_bytes <= self.max_bytes / 2
    }

    fn lock_table(&self) -> MutexGuard<'_, BacklogTable> {
        self.table.lock().expect("updating the table does not panic")
    }
}

/// One connection's part of a [`BacklogLimit`].
pub(crate) struct BacklogShare {
    limit: Arc<BacklogLimit>,
    abort_signal: Weak<Notify>,
    wait_number: Option<WaitId>,
    read_time: Option<Instant>,
    /// The received bytes that wait to be parsed.
    pub input_bytes: usize,
    /// The memory of parsed requests. It counts only while their replies cannot be sent.
    pub request_bytes: usize,
}

impl BacklogShare {
    pub fn new(limit: Arc<BacklogLimit>, abort_signal: Weak<Notify>) -> Self {
        Self {
            limit,
            abort_signal,
            wait_number: None,
            read_time: None,
            input_bytes: 0,
            request_bytes: 0,
        }
    }

    /// Records that the peer has read the blocked output, which ends the current wait.
    pub fn record_progress(&mut self) {
        self.limit.lock_table().remove_backlog(self.wait_number.take());
    }

    /// Records that the peer has read too little of it to end the wait.
    pub fn record_slow_progress(&mut self) {
        self.read_time = Some(Instant::now());
    }

    /// Enforces the limit after a change. `blocked_bytes` is the output, if the socket is full.
    pub fn update_backlog(&mut self, blocked_bytes: Option<usize>) {
        let table = &mut *self.limit.lock_table();
        let old_number = self.wait_number.take();
        table.remove_backlog(old_number);
        let byte_count =
            self.input_bytes + blocked_bytes.map_or(0, |bytes| bytes + self.request_bytes);
        if byte_count == 0 {
            return table.end_exemption(&self.abort_signal);
        }
        table.wait_count += 1;
        let number = *self
            .wait_number
            .insert(old_number.unwrap_or_else(|| (Instant::now(), table.wait_count)));
        let (abort_signal, read_time) = (self.abort_signal.clone(), self.read_time);
        table.backlogs.insert(number, Backlog { byte_count, abort_signal, read_time });
        table.total_bytes += byte_count;
        table.close_stalled_connections(self.limit.max_bytes, Duration::ZERO);
    }
}

impl Drop for BacklogShare {
    fn drop(&mut self) {
        let table = &mut *self.limit.lock_table();
        table.remove_backlog(self.wait_number);
        table.end_exemption(&self.abort_signal);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    use bytes::Bytes;
    use socket2::{SockFilter, SockRef};
    use surgepage_protocol::control::node::PeerKind;
    use tokio::task::{spawn_blocking, yield_now};
    use tokio::time::sleep;

    use super::*;
    use crate::Connection;
    use crate::stream::Stream;

    const OUTPUT_BYTES: usize = 4 << 20;

    /// Returns a blocked connection whose output takes all room of the limit, and its peer.
    async fn block_connection(drops_packets: bool) -> (Arc<BacklogLimit>, Connection, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        SockRef::from(&listener).set_recv_buffer_size(8 << 10).unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (peer, _) = listener.accept().unwrap();
        if drops_packets {
            let drop_packet = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
            SockRef::from(&peer).attach_filter(&[drop_packet]).unwrap();
        }
        socket.set_nonblocking(true).unwrap();
        let stream = Stream::without_tls(socket.try_into().unwrap());
        let connection = Connection::new(stream, None, PeerKind::LogReplicas);
        let limit = BacklogLimit::new(2 * OUTPUT_BYTES);
        connection.limit_backlog(limit.clone()).unwrap();
        connection.sender.count_queued_output();
        connection.sender.send_parts([Bytes::from(vec![0; OUTPUT_BYTES])]);
        while connection.sender.get_send_window() > 0 {
            yield_now().await;
        }
        (limit, connection, peer)
    }

    #[tokio::test(start_paused = true)]
    async fn slow_reader_keeps_its_room() {
        let (limit, _connection, mut peer) = block_connection(false).await;
        for _ in 0..20 {
            // The paused clock does not advance during a blocking task.
            let read = spawn_blocking(move || peer.read_exact(&mut [0; 64 << 10]).map(|()| peer));
            peer = read.await.unwrap().unwrap();
            sleep(Duration::from_millis(300)).await;
            assert_eq!(limit.make_room(OUTPUT_BYTES), 0, "a slow reader is reset");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_link_leaves_room_for_a_small_batch_of_another_subscriber() {
        let (limit, connection, _peer) = block_connection(true).await;
        // A replica lets one batch exceed the room.
        connection.sender.send_parts([Bytes::from(vec![0; OUTPUT_BYTES])]);
        sleep(5 * STALL_TIME).await;
        assert!(limit.make_room(30) > 0, "there is no room for 30 bytes");
    }
}
