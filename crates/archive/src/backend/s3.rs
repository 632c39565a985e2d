//! The S3 client. It always gets an explicit endpoint and static keys, so no request goes to any
//! other address.

use std::fs::File;
use std::io;
use std::path::Path;

use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, RetryConfig};
use serde::Deserialize;
use surgepage_config::{ArchiveConfig, read_text};

use super::reply_check::CheckingConnector;
use crate::ArchiveError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

/// Returns the store at `location`, which is `BUCKET/PREFIX`.
pub fn open_store(
    config: &ArchiveConfig,
    location: &str,
    endpoint: &str,
    credentials_file: &Path,
) -> Result<PrefixStore<AmazonS3>, ArchiveError> {
    let to_error = ArchiveError::for_file(credentials_file);
    let text = File::open(credentials_file).and_then(read_text).map_err(&to_error)?;
    // The full TOML error quotes the line, which may hold the secret.
    let credentials: Credentials =
        toml::from_str(&text).map_err(|error| to_error(io::Error::other(error.message())))?;
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let store = AmazonS3Builder::new()
        // The library limits a request's total time. `Backend` times and retries requests instead.
        .with_client_options(ClientOptions::new().with_timeout_disabled())
        .with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() })
        .with_http_connector(CheckingConnector)
        .with_endpoint(endpoint)
        .with_allow_http(endpoint.starts_with("http://"))
        // TLS already protects the payload.
        .with_unsigned_payload(endpoint.starts_with("https://"))
        .with_region(config.region.as_deref().unwrap_or("us-east-1"))
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        .with_bucket_name(bucket)
        .build()?;
    Ok(PrefixStore::new(store, prefix))
}
