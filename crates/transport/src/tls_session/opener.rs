//! Decrypts the receiving direction of a session.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::BytesMut;
use tokio_rustls::rustls::{AlertDescription, ContentType, Error, InvalidMessage, PeerMisbehaved};

use super::keys::{OpeningKey, SharedState, TrafficKey, TrafficSecrets};
use super::{
    HEADER_BYTES, KEY_UPDATE, KEY_UPDATE_REQUEST, MAX_RECORD_BYTES, convert_error,
    parse_record_length,
};

/// The limit on consecutive key updates and empty records, as in rustls.
pub(super) const MAX_RECORDS_WITHOUT_DATA: u8 = 32;

pub(crate) struct RecordOpener {
    key: TrafficKey<OpeningKey>,
    records_without_data: u8,
    /// The alert or invalid record that ended the session. No later record is opened.
    end: Option<Box<Error>>,
    shared: Arc<SharedState>,
}

impl RecordOpener {
    pub(super) fn new(secrets: TrafficSecrets, shared: Arc<SharedState>) -> Self {
        Self {
            key: TrafficKey::new(secrets, OpeningKey::new),
            records_without_data: 0,
            end: None,
            shared,
        }
    }

    /// Returns whether more data can follow, or the error that ended the session.
    #[inline]
    pub fn is_open(&self) -> io::Result<bool> {
        match self.end.as_deref() {
            None => Ok(true),
            Some(Error::AlertReceived(AlertDescription::CloseNotify)) => Ok(false),
            Some(error) => Err(convert_error(error.clone())),
        }
    }

    /// Appends the authenticated data of the complete records in `input` to `output`, and returns
    /// the rest of `input`. [`Self::is_open`] then reports a failure.
    pub fn open_records<'a>(&mut self, mut input: &'a [u8], output: &mut BytesMut) -> &'a [u8] {
        while self.end.is_none()
            && let Some(header) = input.first_chunk()
        {
            let length = parse_record_length(header);
            if ContentType::from(header[0]) != ContentType::ApplicationData {
                self.end_session(InvalidMessage::InvalidContentType.into());
            } else if length > MAX_RECORD_BYTES {
                self.end_session(Error::PeerSentOversizedRecord);
            } else if let Some(record) = input.split_off(..length) {
                let start = output.len();
                let result = self.open_record(record, output);
                output
                    .truncate(start + result.map_err(|error| self.end_session(error)).unwrap_or(0));
            } else {
                break;
            }
        }
        input
    }

    /// Appends the plaintext of `record` to `output`, and returns the length of its application data.
    #[inline]
    fn open_record(&mut self, record: &[u8], output: &mut BytesMut) -> Result<usize, Error> {
        let ((header, payload), start) = (record.split_at(HEADER_BYTES), output.len());
        let nonce = self.key.take_nonce();
        self.key.key.open_payload(nonce, header, payload, output)?;
        let plaintext = &output[start..];
        // The content is followed by its type, and then by zeros as padding.
        let length = plaintext.iter().rposition(|byte| *byte != 0);
        let length = length.ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        match ContentType::from(plaintext[length]) {
            ContentType::ApplicationData if length > 0 => {
                self.records_without_data = 0;
                Ok(length)
            }
            content_type => self.handle_message(content_type, &plaintext[..length]).map(|()| 0),
        }
    }

    /// Nodes send no session tickets, so the only valid handshake message is a `KeyUpdate`.
    #[cold]
    fn handle_message(&mut self, content_type: ContentType, content: &[u8]) -> Result<(), Error> {
        self.records_without_data += 1;
        if self.records_without_data > MAX_RECORDS_WITHOUT_DATA {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        match (content_type, content) {
            (ContentType::ApplicationData, _) => {}
            (ContentType::Handshake, KEY_UPDATE | KEY_UPDATE_REQUEST) => {
                let secrets = self.shared.lock_keys().update_receiving_secrets()?;
                self.key = TrafficKey::new(secrets, OpeningKey::new);
                self.shared.is_update_requested.fetch_or(content == KEY_UPDATE_REQUEST, Relaxed);
            }
            (ContentType::Alert, &[_level, description]) => {
                return Err(Error::AlertReceived(description.into()));
            }
            _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        }
        Ok(())
    }

    #[cold]
    fn end_session(&mut self, error: Error) {
        let alert = match error {
            Error::AlertReceived(_) => None,
            Error::DecryptError => Some(AlertDescription::BadRecordMac),
            Error::PeerSentOversizedRecord => Some(AlertDescription::RecordOverflow),
            _ => Some(AlertDescription::UnexpectedMessage),
        };
        if let Some(alert) = alert {
            self.shared.fatal_alert.get_or_init(|| alert);
        }
        self.end = Some(error.into());
    }
}
