//! Mutual TLS 1.3. A certificate's DNS names state its cluster, its role and its node.
//!
//! The files are read again about once a second, so new certificates need no restart. Files that
//! have become invalid leave the last valid ones in use.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

use surgepage_config::file_access::run_unrestricted;
use surgepage_config::{ClusterConfig, format_certificate_name, read_text};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::Role;
use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use tokio_rustls::rustls::crypto::CryptoProvider;
use tokio_rustls::rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore, ServerConfig, version};
use uuid::Uuid;

use crate::TransportError;
use crate::subscriber_tls::SubscriberVerifier;

pub(crate) const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// One version of the trusted authorities and of this process's credential.
pub(crate) struct TlsSettings {
    pub client_config: Arc<ClientConfig>,
    /// For a connection to another client.
    pub subscriber_config: Arc<ClientConfig>,
    pub server_config: Arc<ServerConfig>,
    /// This process's own.
    pub certificate: Option<CertificateDer<'static>>,
    client_verifier: Arc<dyn ClientCertVerifier>,
    server_verifier: Arc<WebPkiServerVerifier>,
    authority_pem: Vec<u8>,
    credential_pem: Vec<u8>,
}

impl TlsSettings {
    /// Checks `chain` as a handshake at `time` would. Only a server has a `server_name`.
    pub fn verify_peer(
        &self,
        chain: &[CertificateDer<'_>],
        server_name: Option<&ServerName<'_>>,
        time: UnixTime,
    ) -> Result<(), rustls::Error> {
        let (certificate, chain) =
            chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        match server_name {
            Some(name) => self
                .server_verifier
                .verify_server_cert(certificate, chain, name, &[], time)
                .map(drop),
            None => self.client_verifier.verify_client_cert(certificate, chain, time).map(drop),
        }
    }
}

struct TlsFiles {
    authority_path: PathBuf,
    credential_path: PathBuf,
}

impl TlsFiles {
    /// Reads the files, and parses them unless they equal those of `current`.
    fn load_settings(&self, current: Option<&Arc<TlsSettings>>) -> io::Result<Arc<TlsSettings>> {
        let read = |path| {
            run_unrestricted(|| fs::File::open(path))
                .and_then(read_text)
                .map(String::into_bytes)
                .map_err(|error| describe_file_error(path, error))
        };
        let (authority_pem, credential_pem) =
            (read(&self.authority_path)?, read(&self.credential_path)?);
        if let Some(current) = current
            && (&current.authority_pem, &current.credential_pem)
                == (&authority_pem, &credential_pem)
        {
            return Ok(current.clone());
        }
        let roots = parse_authorities(&authority_pem)
            .map_err(|error| describe_file_error(&self.authority_path, error))?;
        let settings = build_settings(roots, authority_pem, credential_pem);
        settings.map(Arc::new).map_err(|error| describe_file_error(&self.credential_path, error))
    }
}

fn describe_file_error(path: &Path, error: impl fmt::Display) -> io::Error {
    io::Error::other(format!("cannot load {}: {error}", path.display()))
}

fn parse_authorities(pem: &[u8]) -> Result<Arc<RootCertStore>, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() { Err("it holds no certificate".into()) } else { Ok(roots.into()) }
}

fn build_settings(
    roots: Arc<RootCertStore>,
    authority_pem: Vec<u8>,
    credential_pem: Vec<u8>,
) -> Result<TlsSettings, Box<dyn std::error::Error>> {
    let chain: Vec<_> =
        CertificateDer::pem_slice_iter(&credential_pem).collect::<Result<_, _>>()?;
    let key = PrivateKeyDer::from_pem_slice(&credential_pem)
        .map_err(|error| format!("private key: {error}"))?;
    let cipher_suites =
        vec![cipher_suite::TLS13_AES_128_GCM_SHA256, cipher_suite::TLS13_AES_256_GCM_SHA384];
    let provider = Arc::new(CryptoProvider { cipher_suites, ..default_provider() });
    let client_verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
    let server_verifier =
        WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build()?;
    let mut client_config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&version::TLS13])?
        .with_webpki_verifier(server_verifier.clone())
        .with_client_auth_cert(chain.clone(), key.clone_key())?;
    let mut server_config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&version::TLS13])?
        .with_client_cert_verifier(client_verifier.clone())
        .with_single_cert(chain.clone(), key)?;
    // A resumed session would skip the check of the certificate.
    client_config.resumption = Resumption::disabled();
    server_config.send_tls13_tickets = 0;
    // `TlsSession` takes over the traffic keys.
    client_config.enable_secret_extraction = true;
    server_config.enable_secret_extraction = true;
    let mut subscriber_config = client_config.clone();
    let subscriber_verifier = Arc::new(SubscriberVerifier(client_verifier.clone()));
    subscriber_config.dangerous().set_certificate_verifier(subscriber_verifier);
    Ok(TlsSettings {
        client_config: client_config.into(),
        subscriber_config: subscriber_config.into(),
        certificate: chain.into_iter().next(),
        server_config: server_config.into(),
        client_verifier,
        server_verifier,
        authority_pem,
        credential_pem,
    })
}

#[derive(Clone)]
pub(crate) struct SettingsSnapshot {
    pub settings: Arc<TlsSettings>,
    /// When the last read of the files began.
    pub read_time: Instant,
}

/// The current [`TlsSettings`].
pub(crate) struct TlsContext {
    files: TlsFiles,
    current: Mutex<SettingsSnapshot>,
}

impl TlsContext {
    /// Loads the files that `config` names, or returns `None` for a cluster without TLS.
    pub fn load(config: &ClusterConfig) -> io::Result<Option<Arc<Self>>> {
        let Some(tls) = &config.tls else { return Ok(None) };
        let files = TlsFiles {
            authority_path: tls.get_authority_path(),
            credential_path: tls.get_credential_path(&tls.credential),
        };
        let (read_time, settings) = (Instant::now(), files.load_settings(None)?);
        let current = Mutex::new(SettingsSnapshot { settings, read_time });
        Ok(Some(Arc::new(Self { files, current })))
    }

    pub fn get_settings(&self) -> Arc<TlsSettings> {
        self.get_snapshot(RELOAD_INTERVAL).settings
    }

    /// Reads the files again if the last read is `max_age` old.
    pub fn get_snapshot(&self, max_age: Duration) -> SettingsSnapshot {
        let mut current = self.current.lock().expect("loading does not panic");
        if current.read_time.elapsed() >= max_age {
            current.read_time = Instant::now();
            match self.files.load_settings(Some(&current.settings)) {
                Ok(loaded) if Arc::ptr_eq(&loaded, &current.settings) => {}
                Ok(loaded) => {
                    tracing::info!("loaded new certificates");
                    current.settings = loaded;
                }
                Err(error) => tracing::warn!(%error, "keeping the previous certificates"),
            }
        }
        current.clone()
    }
}

pub(crate) fn build_server_name(
    subject: impl fmt::Display,
    cluster_id: Uuid,
) -> ServerName<'static> {
    let name = format_certificate_name(subject, cluster_id);
    name.try_into().expect("roles, node labels and cluster ids are DNS labels")
}

/// Returns the role that a verified `certificate` has in the cluster `cluster_id`.
pub(crate) fn find_role(certificate: &CertificateDer<'_>, cluster_id: Uuid) -> Option<Role> {
    let certificate = ParsedCertificate::try_from(certificate).ok()?;
    Role::ALL
        .into_iter()
        .find(|role| verify_server_name(&certificate, &build_server_name(role, cluster_id)).is_ok())
}

/// Turns a failure of the TLS handshake, as opposed to one of the socket, into a refusal.
pub(crate) fn classify_handshake_error(error: TransportError) -> TransportError {
    let TransportError::Io(io_error) = &error else { return error };
    let reason = match io_error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::AlertReceived(alert)) => {
            format!("the node refused this certificate ({alert:?})")
        }
        Some(rustls::Error::InvalidCertificate(cause)) => {
            format!("the node's certificate is not trusted: {cause}")
        }
        Some(rustls::Error::InvalidMessage(_)) => "the node does not use TLS".to_owned(),
        _ => return error,
    };
    ServiceError::PermissionDenied { reason }.into()
}
