//! The kernel's count of a connection's lost packets.

use std::io;
use std::os::fd::AsRawFd;

use surgepage_protocol::control::leader_health::SegmentCounts;

use crate::Connection;

impl Connection {
    /// Returns what the connection has sent and lost so far.
    pub fn get_segment_counts(&self) -> io::Result<SegmentCounts> {
        // SAFETY: the structure has only integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let mut length = size_of_val(&info) as libc::socklen_t;
        let (socket, output) = (self.reader.stream.as_ref().as_raw_fd(), (&raw mut info).cast());
        // SAFETY: the socket is open, and the kernel writes at most `length` bytes to `info`.
        if unsafe { libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, output, &mut length) }
            < 0
        {
            return Err(io::Error::last_os_error());
        }
        let lost = info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups);
        Ok(SegmentCounts { sent: info.tcpi_data_segs_out, lost })
    }
}
