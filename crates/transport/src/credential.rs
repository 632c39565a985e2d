//! The certificate of a connection's peer, which must stay trusted for as long as it is used.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use surgepage_protocol::NodeId;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{CertificateError, Error};
use uuid::Uuid;

use crate::tls::{RELOAD_INTERVAL, TlsContext, TlsSettings, build_server_name};

pub(crate) struct PeerCredential {
    context: Arc<TlsContext>,
    cluster_id: Uuid,
    /// The peer's certificate and then its intermediates.
    pub chain: Vec<CertificateDer<'static>>,
    /// The peer's name, if it has accepted the connection.
    server_name: Option<ServerName<'static>>,
    handshake_time: Instant,
    /// The time of the last successful check, in milliseconds after `handshake_time`.
    check_millis: AtomicU64,
    /// The settings that have accepted the chain, and its expiry under them.
    last_verification: Mutex<Option<(Arc<TlsSettings>, UnixTime)>>,
}

impl PeerCredential {
    /// Creates the credential of a peer whose handshake has just verified `chain`.
    pub fn new(
        context: Arc<TlsContext>,
        cluster_id: Uuid,
        chain: Vec<CertificateDer<'static>>,
        server_name: Option<ServerName<'static>>,
    ) -> Self {
        Self {
            context,
            cluster_id,
            chain,
            server_name,
            handshake_time: Instant::now(),
            check_millis: 0.into(),
            last_verification: None.into(),
        }
    }

    /// Returns whether the certificate was issued to `node`.
    pub fn names_node(&self, node: NodeId) -> bool {
        let name = build_server_name(node.to_label(), self.cluster_id);
        ParsedCertificate::try_from(&self.chain[0])
            .is_ok_and(|certificate| verify_server_name(&certificate, &name).is_ok())
    }

    /// Fails if a new connection with this certificate would be refused. A success is reused for
    /// [`RELOAD_INTERVAL`].
    ///
    /// Each socket read and write calls it, because a timer does not run while its runtime is
    /// suspended, and afterwards races with the connection's traffic.
    #[inline]
    pub fn check_trust(&self) -> io::Result<()> {
        let age = self.handshake_time.elapsed();
        if age < Duration::from_millis(self.check_millis.load(Relaxed)) + RELOAD_INTERVAL {
            return Ok(());
        }
        self.verify_if_changed().map_err(|error| {
            tracing::warn!(%error, "closing a connection whose certificate is no longer trusted");
            io::Error::new(io::ErrorKind::ConnectionAborted, error)
        })?;
        self.check_millis.store(age.as_millis() as u64, Relaxed);
        Ok(())
    }

    /// Returns once [`Self::check_trust`] fails, so that an idle connection ends too.
    pub async fn wait_until_untrusted(&self) {
        while self.check_trust().is_ok() {
            tokio::time::sleep(RELOAD_INTERVAL).await;
        }
    }

    #[cold]
    fn verify_if_changed(&self) -> Result<(), Error> {
        let (settings, now) = (self.context.get_settings(), UnixTime::now());
        let mut last_verification = self.last_verification.lock().expect("no holder panics");
        if last_verification.as_ref().is_none_or(|(checked_settings, expiry)| {
            !Arc::ptr_eq(checked_settings, &settings) || now > *expiry
        }) {
            self.verify_chain(&settings, now)?;
            let expiry = self.find_expiry(&settings);
            *last_verification = Some((settings, expiry));
        }
        Ok(())
    }

    fn verify_chain(&self, settings: &TlsSettings, time: UnixTime) -> Result<(), Error> {
        settings.verify_peer(&self.chain, self.server_name.as_ref(), time)
    }

    /// Returns the last time at which the chain is valid. The verifier states it only in an error.
    fn find_expiry(&self, settings: &TlsSettings) -> UnixTime {
        let mut time = UnixTime::since_unix_epoch(Duration::MAX);
        while let Err(Error::InvalidCertificate(error)) = self.verify_chain(settings, time) {
            match error {
                CertificateError::ExpiredContext { not_after, .. } if not_after < time => {
                    time = not_after
                }
                _ => return UnixTime::now(),
            }
        }
        time
    }
}
