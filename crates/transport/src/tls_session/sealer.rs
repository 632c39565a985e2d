//! Encrypts the sending direction of a session.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Buf;
use tokio_rustls::rustls::crypto::cipher::make_tls13_aad;
use tokio_rustls::rustls::{AlertDescription, ContentType};

use super::keys::{SealingKey, SharedState, TrafficKey, TrafficSecrets};
use super::{KEY_UPDATE, MAX_PLAINTEXT_BYTES, TAG_BYTES, convert_error};

const WARNING_LEVEL: u8 = 1;
const FATAL_LEVEL: u8 = 2;

/// Every record that it returns must be sent, in order.
pub(crate) struct RecordSealer {
    key: TrafficKey<SealingKey>,
    /// How many records one key may encrypt.
    pub(super) max_record_count: u64,
    shared: Arc<SharedState>,
}

impl RecordSealer {
    pub(super) fn new(
        secrets: TrafficSecrets,
        max_record_count: u64,
        shared: Arc<SharedState>,
    ) -> Self {
        Self { key: TrafficKey::new(secrets, SealingKey::new), max_record_count, shared }
    }

    /// Consumes as much of `plaintext` as fits in a record, and appends that record to `output`.
    #[inline]
    pub fn seal_data(&mut self, plaintext: &mut impl Buf, output: &mut Vec<u8>) -> io::Result<()> {
        // A key's last record is its `KeyUpdate`, or the closing alert.
        if self.key.get_record_count() + 1 >= self.max_record_count
            || self.shared.is_update_requested.load(Relaxed)
        {
            self.update_key(output)?;
        }
        self.seal_record(ContentType::ApplicationData, plaintext, output)
    }

    /// Appends the alert that ends the session to `output`.
    pub fn seal_closing_alert(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        let alert = match self.shared.fatal_alert.get() {
            Some(&description) => [FATAL_LEVEL, description.into()],
            None => [WARNING_LEVEL, AlertDescription::CloseNotify.into()],
        };
        self.seal_record(ContentType::Alert, &mut &alert[..], output)
    }

    #[cold]
    fn update_key(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        self.shared.is_update_requested.store(false, Relaxed);
        self.seal_record(ContentType::Handshake, &mut &*KEY_UPDATE, output)?;
        let secrets = self.shared.lock_keys().update_sending_secrets().map_err(convert_error)?;
        self.key = TrafficKey::new(secrets, SealingKey::new);
        Ok(())
    }

    #[inline]
    pub(super) fn seal_record(
        &mut self,
        content_type: ContentType,
        plaintext: &mut impl Buf,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let length = plaintext.remaining().min(MAX_PLAINTEXT_BYTES);
        let (header, trailer) = (make_tls13_aad(length + 1 + TAG_BYTES), [content_type.into()]);
        let nonce = self.key.take_nonce();
        output.extend_from_slice(&header);
        let result =
            self.key.key.seal_payload(nonce, &header, (plaintext, length), &trailer, output);
        result.map_err(convert_error)
    }

    #[cfg(test)]
    pub(super) fn get_record_count(&self) -> u64 {
        self.key.get_record_count()
    }
}
