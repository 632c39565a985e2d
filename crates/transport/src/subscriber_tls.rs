//! Authenticates a client that accepts connections, to forward a feed.

use std::sync::Arc;

use surgepage_protocol::control::Role;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::{DigitallySignedStruct, Error, SignatureScheme};
use uuid::Uuid;

use crate::tls::find_role;

/// Returns whether the holder of `certificate` could also append whatever it forwards.
pub(crate) fn may_forward_log(certificate: Option<&CertificateDer<'_>>, cluster_id: Uuid) -> bool {
    let role = certificate.and_then(|certificate| find_role(certificate, cluster_id));
    matches!(role, Some(Role::Writer | Role::Admin))
}

/// Verifies a server's certificate as a node verifies a client's. The caller checks its role.
#[derive(Debug)]
pub(crate) struct SubscriberVerifier(pub Arc<dyn ClientCertVerifier>);

impl ServerCertVerifier for SubscriberVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let result = self.0.verify_client_cert(certificate, intermediates, now);
        result.map(|_| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
