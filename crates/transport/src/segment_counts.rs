//! The kernel's counts of a connection's lost and unacknowledged packets.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::SockRef;
use surgepage_protocol::control::leader_health::SegmentCounts;

use crate::connector::UNACKNOWLEDGED_TIMEOUT;
use crate::{Connection, FrameReader};

/// Less output than this may await only a delayed acknowledgement, even from a stopped process.
const MIN_UPLOAD_BYTES: u64 = 32 << 10;

/// An upload is stalled after a silence of this much more than its round-trip time.
const STALL_TIMEOUT: Duration = Duration::from_millis(200);

/// The progress of a connection's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadState {
    /// The peer's kernel has all of it, or nearly all.
    Idle,
    /// The peer's kernel is receiving it.
    Advancing,
    /// The peer acknowledges nothing, or its receive window stays closed.
    Stalled,
}

impl Connection {
    /// Returns what the connection has sent and lost so far.
    pub fn get_segment_counts(&self) -> io::Result<SegmentCounts> {
        let info = self.reader.get_tcp_info()?;
        let lost = info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups);
        Ok(SegmentCounts { sent: info.tcpi_data_segs_out, lost })
    }
}

impl FrameReader {
    /// Lets sent bytes stay unacknowledged for `extra_timeout` longer before the connection fails.
    pub fn extend_upload_timeout(&self, extra_timeout: Duration) -> io::Result<()> {
        SockRef::from(self.stream.as_ref())
            .set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT + extra_timeout))
    }

    /// Returns the progress of this connection's sending direction.
    pub fn get_upload_state(&self) -> io::Result<UploadState> {
        let info = self.get_tcp_info()?;
        let written_bytes = info.tcpi_bytes_sent + u64::from(info.tcpi_notsent_bytes);
        if written_bytes < info.tcpi_bytes_retrans + info.tcpi_bytes_acked + MIN_UPLOAD_BYTES {
            return Ok(UploadState::Idle);
        }
        let silence_millis = info.tcpi_last_data_sent.max(info.tcpi_last_ack_recv);
        let round_trip_micros = u64::from(info.tcpi_rtt) + 4 * u64::from(info.tcpi_rttvar);
        let is_stalled = Duration::from_millis(silence_millis.into())
            > STALL_TIMEOUT + Duration::from_micros(round_trip_micros);
        Ok(if is_stalled { UploadState::Stalled } else { UploadState::Advancing })
    }

    fn get_tcp_info(&self) -> io::Result<libc::tcp_info> {
        // SAFETY: the structure has only integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let mut length = size_of_val(&info) as libc::socklen_t;
        let (socket, output) = (self.stream.as_ref().as_raw_fd(), (&raw mut info).cast());
        // SAFETY: the socket is open, and the kernel writes at most `length` bytes to `info`.
        if unsafe { libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, output, &mut length) }
            < 0
        {
            return Err(io::Error::last_os_error());
        }
        Ok(info)
    }
}
