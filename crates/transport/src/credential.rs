//! The certificate of a connection's peer, which must stay trusted for as long as it is used.

use std::io;
use std::sync::Arc;

use surgepage_protocol::NodeId;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::server::ParsedCertificate;
use uuid::Uuid;

use crate::tls::{RELOAD_INTERVAL, build_server_name};
use crate::trust::ChainTrust;

pub(crate) struct PeerCredential {
    trust: Arc<ChainTrust>,
    cluster_id: Uuid,
}

impl PeerCredential {
    pub fn new(trust: Arc<ChainTrust>, cluster_id: Uuid) -> Self {
        Self { trust, cluster_id }
    }

    pub fn get_certificate(&self) -> Option<&CertificateDer<'static>> {
        self.trust.chain.certificates.first()
    }

    /// Returns whether the certificate was issued to `node`.
    pub fn names_node(&self, node: NodeId) -> bool {
        let name = build_server_name(node.to_label(), self.cluster_id);
        self.get_certificate()
            .and_then(|certificate| ParsedCertificate::try_from(certificate).ok())
            .is_some_and(|certificate| verify_server_name(&certificate, &name).is_ok())
    }

    /// Fails if the certificate has expired or lost its authority.
    ///
    /// Each socket read and write calls it, because a timer does not run while its runtime is
    /// suspended, and afterwards races with the connection's traffic.
    #[inline]
    pub fn check_trust(&self) -> io::Result<()> {
        self.trust.check_trust().map_err(|error| {
            tracing::warn!(%error, "closing a connection whose certificate is no longer trusted");
            io::Error::new(io::ErrorKind::ConnectionAborted, error)
        })
    }

    /// Returns once [`Self::check_trust`] fails, so that an idle connection ends too.
    pub async fn wait_until_untrusted(&self) {
        while self.check_trust().is_ok() {
            tokio::time::sleep(RELOAD_INTERVAL).await;
        }
    }
}
