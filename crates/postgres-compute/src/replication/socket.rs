//! Opens the socket to a primary, with TLS if its connection parameters call for it.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::BytesMut;
use postgres_protocol::message::frontend;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::crypto::aws_lc_rs::sign::any_supported_type;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};

use super::certificate::{LibpqVerifier, compute_channel_binding, parse_certificate};
use super::parameters::ConnectionParameters;
use super::wire::Socket;
use crate::error::{Result, WithPath, refuse};

/// A socket and, with TLS, its channel binding.
type BoundSocket = (Box<dyn Socket>, Option<Vec<u8>>);

pub async fn open_socket(parameters: &ConnectionParameters) -> Result<BoundSocket> {
    let ConnectionParameters { host, hostaddr, port, sslmode, .. } = parameters;
    if hostaddr.is_none() && host.starts_with('/') {
        let path = Path::new(host).join(format!(".s.PGSQL.{port}"));
        return Ok((Box::new(UnixStream::connect(&path).await.with_path(&path)?), None));
    }
    let address = hostaddr.map_or(host.clone(), |address| address.to_string());
    let socket = TcpStream::connect((address, *port)).await.map_err(|error| {
        io::Error::new(error.kind(), format!("cannot connect to {host}:{port}: {error}"))
    })?;
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_user_timeout(parameters.tcp_user_timeout)?;
    if let Some(keepalives) = &parameters.keepalives {
        SockRef::from(&socket).set_tcp_keepalive(keepalives)?;
    }
    let authenticates_server = parameters.sslrootcert.is_some()
        || (parameters.channel_binding == "require" && !sslmode.starts_with("verify"));
    match *sslmode {
        "disable" => Ok((Box::new(socket), None)),
        _ if authenticates_server => start_tls(socket, parameters).await,
        "allow" | "prefer" if socket.peer_addr()?.ip().is_loopback() => {
            Ok((Box::new(socket), None))
        }
        _ => refuse!("TLS to {host} needs --root-certificate; for plaintext, use sslmode=disable"),
    }
}

async fn start_tls(
    mut socket: TcpStream,
    parameters: &ConnectionParameters,
) -> Result<BoundSocket> {
    let (connector, host) =
        (TlsConnector::from(Arc::new(build_tls_config(parameters)?)), &parameters.host);
    if parameters.sslnegotiation == "postgres" {
        let mut request = BytesMut::new();
        frontend::ssl_request(&mut request);
        socket.write_all(&request).await?;
        if socket.read_u8().await? != b'S' {
            refuse!(
                "the primary at {host} does not accept TLS, which a root certificate or \
                 channel_binding=require calls for"
            );
        }
    }
    let server_name = ServerName::try_from(host.clone()).map_err(io::Error::other)?;
    let socket = connector
        .connect(server_name, socket)
        .await
        .map_err(|error| io::Error::new(error.kind(), format!("TLS to {host} failed: {error}")))?;
    let certificates = socket.get_ref().1.peer_certificates().unwrap_or_default();
    let channel_binding = certificates.first().and_then(compute_channel_binding);
    Ok((Box::new(socket), channel_binding))
}

fn build_tls_config(parameters: &ConnectionParameters) -> Result<ClientConfig> {
    let provider = default_provider();
    let verifier = LibpqVerifier {
        roots: parameters.sslrootcert.as_deref().map(read_pem_file).transpose()?,
        host: (parameters.sslmode != "verify-ca").then(|| parameters.host.clone()),
        algorithms: provider.signature_verification_algorithms,
    };
    let builder = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier));
    let mut config = match &parameters.client_certificate {
        Some((certificate_path, key_path)) => {
            let key = load_client_key(certificate_path, key_path)?;
            builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(key)))
        }
        None => builder.with_no_client_auth(),
    };
    config.enable_sni = parameters.sslsni;
    config.alpn_protocols = vec![b"postgresql".to_vec()];
    Ok(config)
}

/// Unlike rustls's own check of the two files, this one accepts a certificate of X.509 version 1.
fn load_client_key(certificate_path: &Path, key_path: &Path) -> Result<CertifiedKey> {
    let (chain, name) = (read_pem_file(certificate_path)?, certificate_path.display());
    let key = match any_supported_type(&read_pem_file(key_path)?.remove(0)) {
        Ok(key) => key,
        Err(error) => refuse!("sslkey {} is not supported: {error}", key_path.display()),
    };
    let Ok(certificate) = parse_certificate(&chain[0]) else {
        refuse!("sslcert {name} is not a valid certificate");
    };
    if key.public_key().is_some_and(|actual| *actual != *certificate.public_key().raw) {
        refuse!("sslcert {name} is not the certificate of sslkey {}", key_path.display());
    }
    Ok(CertifiedKey::new(chain, key))
}

/// Returns at least one object.
fn read_pem_file<T: PemObject>(path: &Path) -> Result<Vec<T>> {
    if path == "system" {
        refuse!("sslrootcert=system is not supported: name the system's bundle of certificates");
    }
    let objects: Vec<_> = T::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(io::Error::other)
        .with_path(path)?;
    if objects.is_empty() {
        refuse!(
            "{} lacks the expected certificate or unencrypted key in PEM format",
            path.display()
        );
    }
    Ok(objects)
}
