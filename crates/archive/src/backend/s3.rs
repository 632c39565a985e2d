//! The S3 client. Its requests go to the configured endpoint, through the proxy of the standard
//! environment variables if one is set.

use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, RetryConfig};
use surgepage_config::{ArchiveConfig, RoleSource};

use super::credentials::add_credentials;
use super::reply_check::CheckingConnector;
use crate::ArchiveError;

/// Returns the store at `location`, which is `BUCKET/PREFIX`.
pub fn open_store(
    config: &ArchiveConfig,
    location: &str,
    endpoint: &str,
) -> Result<PrefixStore<AmazonS3>, ArchiveError> {
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let is_encrypted = endpoint.starts_with("https://");
    let needs_authorities = is_encrypted || config.role_source == Some(RoleSource::WebIdentity);
    let options = ClientOptions::new()
        // The library limits a request's total time. `Backend` times and retries requests instead.
        .with_timeout_disabled()
        .with_no_system_certificates(!needs_authorities);
    let builder = AmazonS3Builder::new()
        .with_client_options(options)
        .with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() })
        .with_http_connector(CheckingConnector)
        .with_endpoint(endpoint)
        .with_allow_http(!is_encrypted)
        // A bucket with Object Lock refuses a write without a checksum. The signature reuses this one.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_region(config.region.as_deref().unwrap_or("us-east-1"))
        .with_bucket_name(bucket);
    Ok(PrefixStore::new(add_credentials(builder, config)?.build()?, prefix))
}
