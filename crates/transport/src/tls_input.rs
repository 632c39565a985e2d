//! The receiving direction of a socket with TLS.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use tokio::io::{AsyncRead, ReadBuf};

use crate::tls_session::{MAX_RECORD_BYTES, RecordOpener};

const MAX_CIPHERTEXT_BYTES: usize = 256 << 10;

thread_local! {
    /// All connections of a thread receive into this buffer, so it stays in the CPU cache.
    pub(crate) static CIPHERTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_CIPHERTEXT_BYTES]);
}

pub(crate) struct TlsInput {
    opener: RecordOpener,
    incomplete_record: Box<[u8]>,
}

impl TlsInput {
    pub fn new(opener: RecordOpener) -> Self {
        Self { opener, incomplete_record: Box::default() }
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.incomplete_record.len()
    }

    pub fn is_open(&self) -> bool {
        matches!(self.opener.is_open(), Ok(true))
    }

    /// Appends decrypted bytes to `output` and returns their count, or 0 at the end of the stream.
    /// It appends at most `max_bytes`, or one record.
    pub fn poll_read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        output: &mut BytesMut,
        max_bytes: usize,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<usize>> {
        let start = output.len();
        let max_bytes = max_bytes.clamp(MAX_RECORD_BYTES, MAX_CIPHERTEXT_BYTES);
        CIPHERTEXT.with_borrow_mut(|ciphertext| {
            while output.len() == start && self.opener.is_open()? {
                let (prefix, space) =
                    ciphertext[..max_bytes].split_at_mut(self.incomplete_record.len());
                let mut space = ReadBuf::new(space);
                ready!(Pin::new(&mut *socket).poll_read(context, &mut space))?;
                if space.filled().is_empty() {
                    break;
                }
                prefix.copy_from_slice(&self.incomplete_record);
                let length = prefix.len() + space.filled().len();
                self.incomplete_record =
                    self.opener.open_records(&ciphertext[..length], output).into();
            }
            Poll::Ready(Ok(output.len() - start))
        })
    }
}
