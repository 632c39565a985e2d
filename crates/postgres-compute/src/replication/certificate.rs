//! Verifies a primary's certificate as libpq does.
//!
//! libpq accepts three kinds of certificate that webpki does not, and PostgreSQL's manual creates
//! all of them: one with the host only in its common name, one of X.509 version 1, and one that is
//! marked as a CA.

use std::net::IpAddr;

use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{
    WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};
use x509_parser::asn1_rs::Any;
use x509_parser::prelude::{FromDer, GeneralName, SubjectPublicKeyInfo, X509Certificate};
use x509_parser::signature_algorithm::SignatureAlgorithm;

use super::certificate_path::verify_path;

#[derive(Debug)]
pub struct LibpqVerifier {
    /// `None` accepts any certificate, for a connection that channel binding authenticates.
    pub roots: Option<Vec<CertificateDer<'static>>>,
    /// The name that the certificate must have, if any.
    pub host: Option<String>,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for LibpqVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer,
        intermediates: &[CertificateDer],
        _server_name: &ServerName,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(roots) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        verify_path(end_entity, intermediates, roots)?;
        let certificate = parse_certificate(end_entity)?;
        if let Some(host) = self.host.as_ref().filter(|host| !has_name(&certificate, host)) {
            let subject = certificate.subject();
            return Err(Error::General(format!("the certificate of {subject} is not for {host}")));
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = parse_certificate(certificate)?.tbs_certificate.subject_pki;
        verify_key_signature(&self.algorithms, &key, signed.scheme, message, signed.signature())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = parse_certificate(certificate)?.tbs_certificate.subject_pki.raw.into();
        verify_tls13_signature_with_raw_key(message, &key, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

/// Verifies a signature of TLS 1.2, where `scheme` does not determine the curve of `key`.
fn verify_key_signature(
    algorithms: &WebPkiSupportedAlgorithms,
    key: &SubjectPublicKeyInfo,
    scheme: SignatureScheme,
    message: &[u8],
    signature: &[u8],
) -> Result<HandshakeSignatureValid, Error> {
    let (_, identifier) = Any::from_der(key.raw)
        .and_then(|(_, fields)| Any::from_der(fields.data))
        .map_err(|_| CertificateError::BadEncoding)?;
    let key_bytes = &key.subject_public_key.data;
    (algorithms.mapping.iter().filter(|(candidate, _)| *candidate == scheme))
        .flat_map(|(_, algorithms)| *algorithms)
        .filter(|algorithm| *algorithm.public_key_alg_id() == *identifier.data)
        .find_map(|algorithm| algorithm.verify_signature(key_bytes, message, signature).ok())
        .map(|()| HandshakeSignatureValid::assertion())
        .ok_or(CertificateError::BadSignature.into())
}

/// Returns the `tls-server-end-point` channel binding of RFC 5929: the hash of `encoded` with the
/// function of its signature, or `None` if that has no known function.
pub fn compute_channel_binding(encoded: &CertificateDer) -> Option<Vec<u8>> {
    let algorithm = parse_certificate(encoded).ok()?.signature_algorithm;
    let identifier = match SignatureAlgorithm::try_from(&algorithm) {
        Ok(SignatureAlgorithm::RSASSA_PSS(parameters)) => {
            parameters.hash_algorithm_oid().to_id_string()
        }
        _ => algorithm.algorithm.to_id_string(),
    };
    // Each arm has the identifiers with RSA, with ECDSA and alone. SHA-256 replaces SHA-1.
    Some(match &*identifier {
        "1.2.840.113549.1.1.5" | "1.2.840.10045.4.1" | "1.3.14.3.2.26" => {
            Sha256::digest(encoded).to_vec()
        }
        "1.2.840.113549.1.1.14" | "1.2.840.10045.4.3.1" | "2.16.840.1.101.3.4.2.4" => {
            Sha224::digest(encoded).to_vec()
        }
        "1.2.840.113549.1.1.11" | "1.2.840.10045.4.3.2" | "2.16.840.1.101.3.4.2.1" => {
            Sha256::digest(encoded).to_vec()
        }
        "1.2.840.113549.1.1.12" | "1.2.840.10045.4.3.3" | "2.16.840.1.101.3.4.2.2" => {
            Sha384::digest(encoded).to_vec()
        }
        "1.2.840.113549.1.1.13" | "1.2.840.10045.4.3.4" | "2.16.840.1.101.3.4.2.3" => {
            Sha512::digest(encoded).to_vec()
        }
        _ => return None,
    })
}

pub fn parse_certificate<'a>(encoded: &'a CertificateDer) -> Result<X509Certificate<'a>, Error> {
    Ok(X509Certificate::from_der(encoded).map_err(|_| CertificateError::BadEncoding)?.1)
}

/// The common name counts only if no alternative name has the type of `host`.
fn has_name(certificate: &X509Certificate, host: &str) -> bool {
    let address = host.parse().ok().map(|address| match address {
        IpAddr::V4(address) => address.octets().to_vec(),
        IpAddr::V6(address) => address.octets().to_vec(),
    });
    let matches_host = |pattern: &str| match (pattern.strip_prefix("*."), host.split_once('.')) {
        (Some(expected), Some((_, domain))) => expected.eq_ignore_ascii_case(domain),
        _ => pattern.eq_ignore_ascii_case(host),
    };
    let mut uses_common_name = true;
    let Ok(extension) = certificate.subject_alternative_name() else { return false };
    for name in extension.iter().flat_map(|extension| &extension.value.general_names) {
        let (is_match, is_address) = match name {
            GeneralName::DNSName(pattern) => (matches_host(pattern), false),
            GeneralName::IPAddress(octets) => (address.as_deref() == Some(octets), true),
            _ => continue,
        };
        if is_match {
            return true;
        }
        uses_common_name &= is_address != address.is_some();
    }
    let common_name = certificate.subject().iter_common_name().next();
    uses_common_name && common_name.is_some_and(|name| name.as_str().is_ok_and(matches_host))
}

#[cfg(test)]
mod tests {
    use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;

    use super::*;

    /// A P-256 key, and its signature of `message` with SHA-256.
    const KEY: &str = "3059301306072a8648ce3d020106082a8648ce3d03010703420004c19224ee213e685990a4be\
        b291855ca7694cee4d02d629baea5abb21270feb93961a402a6a6cb22576db5250962d3836bd\
        df6c12735313e1508fd1622c7766b2";
    const SIGNATURE: &str = "30450221009d2a82459211f6028b1ff064123d4d5651b878c6d42003864b5b24c9860319fa02\
        2028e84be40a6901f2ec8d7a82fadb0cc3482af124686b3868649664b2c7956a25";

    #[test]
    fn signature_needs_the_algorithm_that_the_key_states() {
        let algorithms = default_provider().signature_verification_algorithms;
        let is_valid = |key: &str| {
            let [key, signature] = [key, SIGNATURE].map(|text| hex::decode(text).unwrap());
            let (_, key) = SubjectPublicKeyInfo::from_der(&key).unwrap();
            let scheme = SignatureScheme::ECDSA_NISTP256_SHA256;
            verify_key_signature(&algorithms, &key, scheme, b"message", &signature).is_ok()
        };
        assert!(is_valid(KEY));
        // The same point, with the identifier of the curve prime239v3.
        assert!(!is_valid(&KEY.replacen("2a8648ce3d030107", "2a8648ce3d030106", 1)));
    }
}
