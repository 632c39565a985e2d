//! The keys of a session, and the state that its two directions share.

mod cipher;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use tokio_rustls::rustls::client::ClientConnectionData;
use tokio_rustls::rustls::crypto::cipher::{Iv, NONCE_LEN, Nonce};
use tokio_rustls::rustls::kernel::KernelConnection;
use tokio_rustls::rustls::server::ServerConnectionData;
use tokio_rustls::rustls::{AlertDescription, ConnectionTrafficSecrets, Error};

use self::cipher::CipherLibrary;
pub(super) use self::cipher::{OpeningKey, SealingKey};

/// The next record's sequence number, and its key.
pub(super) type TrafficSecrets = (u64, ConnectionTrafficSecrets);

pub(super) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl KeySchedule {
    /// Returns how many records one key may encrypt.
    pub fn get_confidentiality_limit(&self) -> u64 {
        let suite = match self {
            Self::Client(keys) => keys.negotiated_cipher_suite(),
            Self::Server(keys) => keys.negotiated_cipher_suite(),
        };
        suite.tls13().expect("only TLS 1.3 is enabled").common.confidentiality_limit
    }

    pub fn update_sending_secrets(&mut self) -> Result<TrafficSecrets, Error> {
        match self {
            Self::Client(keys) => keys.update_tx_secret(),
            Self::Server(keys) => keys.update_tx_secret(),
        }
    }

    pub fn update_receiving_secrets(&mut self) -> Result<TrafficSecrets, Error> {
        match self {
            Self::Client(keys) => keys.update_rx_secret(),
            Self::Server(keys) => keys.update_rx_secret(),
        }
    }
}

pub(super) struct SharedState {
    /// Whether the peer has asked for a new sending key.
    pub is_update_requested: AtomicBool,
    /// Why a record of the peer was refused. It is sent when the connection closes.
    pub fatal_alert: OnceLock<AlertDescription>,
    keys: Mutex<KeySchedule>,
}

impl SharedState {
    pub fn new(keys: KeySchedule) -> Arc<Self> {
        let (is_update_requested, fatal_alert) = Default::default();
        Arc::new(Self { is_update_requested, fatal_alert, keys: keys.into() })
    }

    pub fn lock_keys(&self) -> MutexGuard<'_, KeySchedule> {
        self.keys.lock().expect("key derivation does not panic")
    }
}

/// One direction's current key.
pub(super) struct TrafficKey<Key> {
    pub key: Key,
    iv: Iv,
    sequence_number: u64,
}

impl<Key> TrafficKey<Key> {
    pub fn new(
        (sequence_number, secrets): TrafficSecrets,
        create_key: impl FnOnce(CipherLibrary, &[u8]) -> Key,
    ) -> Self {
        let (ConnectionTrafficSecrets::Aes128Gcm { key, iv }
        | ConnectionTrafficSecrets::Aes256Gcm { key, iv }) = secrets
        else {
            unreachable!("only AES-GCM suites are enabled");
        };
        Self { key: create_key(CipherLibrary::select_for_cpu(), key.as_ref()), iv, sequence_number }
    }

    pub fn get_record_count(&self) -> u64 {
        self.sequence_number
    }

    /// Returns the next record's nonce, and never the same one twice.
    #[inline]
    pub fn take_nonce(&mut self) -> [u8; NONCE_LEN] {
        let nonce = Nonce::new(&self.iv, self.sequence_number);
        self.sequence_number = self.sequence_number.strict_add(1);
        nonce.0
    }
}
