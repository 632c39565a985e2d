//! The certificate of a connection's peer, which must stay trusted for as long as it is used.

use std::sync::Arc;
use std::time::Duration;

use surgepage_protocol::NodeId;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{CertificateError, Error};
use uuid::Uuid;

use crate::tls::{RELOAD_INTERVAL, TlsContext, TlsSettings, build_server_name};

pub(crate) struct PeerCredential {
    pub context: Arc<TlsContext>,
    pub cluster_id: Uuid,
    /// The peer's certificate and then its intermediates.
    pub chain: Vec<CertificateDer<'static>>,
    /// The peer's name, if it has accepted the connection.
    pub server_name: Option<ServerName<'static>>,
}

impl PeerCredential {
    /// Returns whether the certificate was issued to `node`.
    pub fn names_node(&self, node: NodeId) -> bool {
        let name = build_server_name(node.to_label(), self.cluster_id);
        ParsedCertificate::try_from(&self.chain[0])
            .is_ok_and(|certificate| verify_server_name(&certificate, &name).is_ok())
    }

    /// Returns once a new connection with this certificate would be refused, with the reason.
    pub async fn wait_until_untrusted(&self) -> Error {
        let mut last_check: Option<(Arc<TlsSettings>, UnixTime)> = None;
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let (settings, now) = (self.context.get_settings(), UnixTime::now());
            if last_check.as_ref().is_none_or(|(checked_settings, expiry)| {
                !Arc::ptr_eq(checked_settings, &settings) || now > *expiry
            }) {
                if let Err(error) = self.verify_chain(&settings, now) {
                    return error;
                }
                let expiry = self.find_expiry(&settings);
                last_check = Some((settings, expiry));
            }
        }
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
