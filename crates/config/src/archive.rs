//! The `[archive]` table of `cluster.toml`.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::size::serialize_exact_size;

/// The `[archive]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// `file:///directory` or `s3://bucket/prefix`. Required.
    pub url: String,
    /// The URL of the S3 service. Required with `s3://`.
    pub endpoint: Option<String>,
    /// The region for which S3 requests are signed.
    pub region: Option<String>,
    /// A TOML file with `access_key_id`, `secret_access_key` and an optional `session_token`. A
    /// relative path starts at the configuration file's directory.
    pub credentials_file: Option<PathBuf>,
    /// Where the keys of a role come from. With `s3://`, this or `credentials_file` is required.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role_source: Option<RoleSource>,
    /// How long a position stays restorable.
    #[serde(with = "surgepage_protocol::duration")]
    pub retention: Duration,
    /// The longest that saved log waits for its segment to fill before it is uploaded.
    #[serde(with = "surgepage_protocol::duration")]
    pub upload_interval: Duration,
    /// The least log between two snapshots of a shard. A larger database waits for its own size.
    #[serde(serialize_with = "serialize_exact_size")]
    pub min_snapshot_distance: ByteSize,
    /// Whether exports, restores and rebuilds may use snapshots and named objects of 0.1.0 and 0.1.1
    /// that may be incomplete, where the archive has no other source.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub accept_unverified_snapshots: bool,
}

/// A service that issues the temporary keys of an AWS role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RoleSource {
    /// STS, in exchange for a token such as that of a Kubernetes service account.
    WebIdentity,
    /// The agent of an ECS task, or of EKS Pod Identity.
    Container,
    /// The metadata service of an EC2 instance.
    Instance,
}

impl FromStr for RoleSource {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            url: String::new(),
            endpoint: None,
            region: None,
            credentials_file: None,
            role_source: None,
            retention: Duration::from_hours(7 * 24),
            upload_interval: Duration::from_secs(5),
            min_snapshot_distance: ByteSize::gb(1),
            accept_unverified_snapshots: false,
        }
    }
}

impl ArchiveConfig {
    /// Checks the URL, and that the keys that it needs are present.
    pub fn validate(&self) -> Result<(), String> {
        match self.url.split_once("://") {
            Some(("file", directory)) if directory.starts_with('/') => Ok(()),
            Some(("s3", path)) if path.is_empty() || path.starts_with('/') => {
                Err(format!("archive.url is {:?}, which names no bucket", self.url))
            }
            Some(("s3", _))
                if let Some(endpoint) = &self.endpoint
                    && self.credentials_file.is_some() != self.role_source.is_some() =>
            {
                match endpoint.split_once("://") {
                    Some(("http" | "https", host)) if !host.is_empty() => Ok(()),
                    _ => Err(format!(
                        "archive.endpoint is {endpoint:?}; expected https://HOST or http://HOST"
                    )),
                }
            }
            Some(("s3", _)) => Err("an s3:// archive.url needs archive.endpoint, and either \
                     archive.credentials_file or archive.role_source"
                .to_owned()),
            _ => Err(format!(
                "archive.url is {:?}; expected file:///directory or s3://bucket/prefix",
                self.url
            )),
        }
    }

    /// Creates the default configuration of an archive in `directory`, an absolute path.
    pub fn for_directory(directory: &Path) -> Self {
        Self { url: format!("file://{}", directory.display()), ..Self::default() }
    }
}
