//! TLS 1.3 without per-connection buffers (journal/design/operations/transport-security.md).
//!
//! rustls runs the handshake and derives every key. Through its kernel interface, this module then
//! frames records as RFC 8446, section 5, specifies, and AWS-LC or ring encrypts them into a
//! buffer that the thread's connections share.

mod handshake;
mod keys;
mod opener;
mod pacing;
mod sealer;
#[cfg(test)]
mod tests;

use std::io;

use tokio_rustls::rustls::{self, pki_types::CertificateDer};

pub(crate) use self::opener::RecordOpener;
pub(crate) use self::sealer::RecordSealer;

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;

/// The size of a full record. Its content type takes one byte.
pub(crate) const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_PLAINTEXT_BYTES + 1 + TAG_BYTES;

/// The `KeyUpdate` messages with `update_not_requested` and with `update_requested`.
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const KEY_UPDATE_REQUEST: &[u8] = &[24, 0, 0, 1, 1];

/// The result of a handshake.
pub(crate) struct TlsSession {
    pub opener: RecordOpener,
    pub sealer: RecordSealer,
    /// The peer's verified certificate and then its intermediates.
    pub peer_chain: Vec<CertificateDer<'static>>,
}

/// Returns the length of the record that starts with `header`, including the header.
fn parse_record_length(header: &[u8; HEADER_BYTES]) -> usize {
    HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]))
}

fn convert_error(error: impl Into<rustls::Error>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.into())
}
