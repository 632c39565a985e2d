//! Distinguishes a slow link from a peer that does not read, while a socket is full.

use std::io;
use std::time::Duration;

use bytes::Buf;
use tokio::time::{Instant, timeout};

use crate::segment_counts::get_tcp_info;
use crate::write_half::WriteHalf;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Fewer acknowledged bytes are no progress, so that a peer cannot hold its output indefinitely.
const MIN_ACKNOWLEDGED_BYTES: u64 = 16 << 10;

/// How long a peer with an open receive window may take to acknowledge
/// [`MIN_ACKNOWLEDGED_BYTES`]. It covers retransmissions on a congested link.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Like [`WriteHalf::write_all`], and calls `record_progress` after each [`CHECK_INTERVAL`] in
/// which the peer has received output, or in which only the network has delayed it.
pub(crate) async fn write_and_report_progress(
    write_half: &mut WriteHalf,
    bytes: &mut impl Buf,
    record_progress: impl Fn(),
) -> io::Result<()> {
    let (mut acknowledged_bytes, mut progress_time) = (0, Instant::now());
    while progress_time.elapsed() < DELIVERY_TIMEOUT {
        if let Ok(result) = timeout(CHECK_INTERVAL, write_half.write_all(bytes)).await {
            return result;
        }
        let info = get_tcp_info(write_half.get_socket())?;
        if info.tcpi_bytes_acked >= acknowledged_bytes + MIN_ACKNOWLEDGED_BYTES {
            (acknowledged_bytes, progress_time) = (info.tcpi_bytes_acked, Instant::now());
            record_progress();
        } else if info.tcpi_unacked > 0 && info.tcpi_snd_wnd > 0 {
            record_progress();
        }
    }
    // A stalled connection needs no timer.
    write_half.write_all(bytes).await
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};
    use std::sync::Arc;

    use bytes::Bytes;
    use socket2::{SockFilter, SockRef};
    use surgepage_protocol::control::node::PeerKind;
    use tokio::task::{spawn_blocking, yield_now};
    use tokio::time::sleep;

    use super::*;
    use crate::stream::Stream;
    use crate::{BacklogLimit, Connection};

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
    async fn slow_reader_keeps_its_room_until_it_stops_reading() {
        let (limit, connection, mut peer) = block_connection(false).await;
        for _ in 0..20 {
            // The paused clock does not advance during a blocking task.
            let read = spawn_blocking(move || peer.read_exact(&mut [0; 64 << 10]).map(|()| peer));
            peer = read.await.unwrap().unwrap();
            sleep(Duration::from_millis(300)).await;
            assert_eq!(limit.make_room(OUTPUT_BYTES), 0);
        }
        // The peer's kernel may delay the acknowledgement that closes its window.
        while get_tcp_info(connection.reader.stream.as_ref()).unwrap().tcpi_snd_wnd > 0 {
            yield_now().await;
        }
        sleep(Duration::from_millis(700)).await;
        assert_eq!(limit.make_room(OUTPUT_BYTES), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn packet_loss_is_a_stall_only_after_the_delivery_timeout() {
        let (limit, _connection, _peer) = block_connection(true).await;
        sleep(DELIVERY_TIMEOUT).await;
        assert_eq!(limit.make_room(OUTPUT_BYTES), 0);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(limit.make_room(OUTPUT_BYTES), 1);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: a slow link leaves no room")]
    async fn slow_link_leaves_room_for_a_small_batch_of_another_subscriber() {
        let (limit, connection, _peer) = block_connection(true).await;
        // A replica lets one batch exceed the room.
        connection.sender.send_parts([Bytes::from(vec![0; OUTPUT_BYTES])]);
        sleep(DELIVERY_TIMEOUT / 2).await;
        assert!(limit.make_room(30) > 0, "known issue: a slow link leaves no room for 30 bytes");
    }
}
