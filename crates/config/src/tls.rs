//! The `[tls]` table of `cluster.toml`, and the names of certificates and their files.

use std::fmt::Display;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// The `[tls]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TlsConfig {
    /// Holds `authority.pem` and credentials. A relative path starts at the configuration file's
    /// directory.
    pub directory: PathBuf,
    /// The name of a client's credential, which is the file `NAME.pem`. A node uses its own label.
    pub credential: String,
}

impl Default for TlsConfig {
    fn default() -> Self {
        Self { directory: "certificates".into(), credential: "admin".to_owned() }
    }
}

impl TlsConfig {
    /// Returns the file with the certificates of the trusted authorities.
    pub fn get_authority_path(&self) -> PathBuf {
        self.directory.join("authority.pem")
    }

    /// Returns the file with the certificate and private key of the credential `name`.
    pub fn get_credential_path(&self, name: &str) -> PathBuf {
        self.directory.join(format!("{name}.pem"))
    }
}

/// Returns the DNS name by which a certificate claims `subject`, a role or a node's label.
pub fn format_certificate_name(subject: impl Display, cluster_id: Uuid) -> String {
    format!("{subject}.{cluster_id}.surgepage.invalid")
}
