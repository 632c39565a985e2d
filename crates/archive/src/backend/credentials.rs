//! Where the keys for S3 come from: a file, or the role that the configuration names.

use std::fs::File;
use std::future::poll_fn;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::AmazonS3ConfigKey::{
    ContainerAuthorizationTokenFile, ContainerCredentialsFullUri, ContainerCredentialsRelativeUri,
    MetadataEndpoint, RoleArn, RoleSessionName, StsEndpoint, WebIdentityTokenFile,
};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use serde::Deserialize;
use surgepage_config::file_access::run_unrestricted;
use surgepage_config::{ArchiveConfig, RoleSource, read_text};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::run_blocking;
use crate::ArchiveError;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Gives `builder` the one source of keys that `config` names. Without a source, the library would
/// ask the instance metadata service.
pub fn add_credentials(
    builder: AmazonS3Builder,
    config: &ArchiveConfig,
) -> Result<AmazonS3Builder, ArchiveError> {
    if let Some(path) = &config.credentials_file {
        let state = Mutex::new((Instant::now(), read_credentials(path)?));
        return Ok(builder.with_credentials(Arc::new(FileProvider { path: path.clone(), state })));
    }
    const RELATIVE_URI: &str = "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI";
    type Variables<'a> = &'a [(&'a str, AmazonS3ConfigKey)];
    let (required, optional): (Variables, Variables) = match config
        .role_source
        .expect("a valid configuration has a source of keys")
    {
        RoleSource::WebIdentity => (
            &[("AWS_WEB_IDENTITY_TOKEN_FILE", WebIdentityTokenFile), ("AWS_ROLE_ARN", RoleArn)],
            &[("AWS_ROLE_SESSION_NAME", RoleSessionName), ("AWS_ENDPOINT_URL_STS", StsEndpoint)],
        ),
        RoleSource::Container if std::env::var_os(RELATIVE_URI).is_some() => {
            (&[(RELATIVE_URI, ContainerCredentialsRelativeUri)], &[])
        }
        RoleSource::Container => (
            &[
                ("AWS_CONTAINER_CREDENTIALS_FULL_URI", ContainerCredentialsFullUri),
                ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", ContainerAuthorizationTokenFile),
            ],
            &[],
        ),
        RoleSource::Instance => (&[], &[("AWS_EC2_METADATA_SERVICE_ENDPOINT", MetadataEndpoint)]),
    };
    let builder =
        required.iter().chain(optional).try_fold(builder, |builder, variable @ &(name, key)| {
            match std::env::var(name) {
                Ok(value) => Ok(builder.with_config(key, value)),
                Err(error) if required.contains(variable) => {
                    Err(ArchiveError::Invalid(format!("archive.role_source needs {name}: {error}")))
                }
                Err(_) => Ok(builder),
            }
        })?;
    let provider = builder.clone().build()?.credentials().clone();
    Ok(builder.with_credentials(Arc::new(RoleProvider(provider))))
}

/// The library reads a role's token file on the calling thread, which in a compute node has only the
/// rights of PostgreSQL's account.
#[derive(Debug)]
struct RoleProvider(AwsCredentialProvider);

#[async_trait]
impl CredentialProvider for RoleProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut request = self.0.get_credential();
        poll_fn(|context| run_unrestricted(|| request.as_mut().poll(context))).await
    }
}

/// Follows a file, so that its keys can be replaced before they expire.
#[derive(Debug)]
struct FileProvider {
    path: PathBuf,
    /// When the file was last read, and its last valid keys.
    state: Mutex<(Instant, Arc<AwsCredential>)>,
}

#[async_trait]
impl CredentialProvider for FileProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (read_time, credential) = &mut *self.state.lock().await;
        if read_time.elapsed() >= RELOAD_INTERVAL {
            *read_time = Instant::now();
            let path = self.path.clone();
            match run_blocking(move || read_credentials(&path)).await {
                Ok(new_credential) => *credential = new_credential,
                Err(error) => tracing::warn!(%error, "keeping the previous S3 keys"),
            }
        }
        Ok(credential.clone())
    }
}

fn read_credentials(path: &Path) -> Result<Arc<AwsCredential>, ArchiveError> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Keys {
        access_key_id: String,
        secret_access_key: String,
        session_token: Option<String>,
    }

    let to_error = ArchiveError::for_file(path);
    let text = File::open(path).and_then(read_text).map_err(&to_error)?;
    // The full TOML error quotes the line, which may hold the secret.
    let keys: Keys = toml::from_str(&text).map_err(|error| {
        // So does its message for a value of another type.
        let is_type_error = error.message().starts_with("invalid type");
        let reason =
            if is_type_error { "each value must be a quoted string" } else { error.message() };
        to_error(io::Error::other(reason))
    })?;
    Ok(Arc::new(AwsCredential {
        key_id: keys.access_key_id,
        secret_key: keys.secret_access_key,
        token: keys.session_token,
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_quotes_no_secret() -> anyhow::Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        for secret in ["7351", "7351x", "'7351", "['7351']", "73.51"] {
            std::fs::write(&file, format!("access_key_id = 'id'\nsecret_access_key = {secret}"))?;
            let error = read_credentials(file.path()).unwrap_err().to_string();
            let reason = error.replace(file.path().to_str().unwrap(), "");
            assert!(!reason.contains("51"), "{error}");
        }
        Ok(())
    }

    /// Reads its file on the calling thread, as the library's providers do.
    #[derive(Debug)]
    struct TokenProvider(PathBuf);

    #[async_trait]
    impl CredentialProvider for TokenProvider {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            Ok(read_credentials(&self.0).unwrap())
        }
    }

    #[tokio::test]
    async fn role_reads_its_token_with_the_rights_of_the_process() -> anyhow::Result<()> {
        const NOBODY: u32 = 65534;
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, "access_key_id = 'id'\nsecret_access_key = 'secret'")?;
        // Only root can restrict a thread.
        if rustix::process::geteuid().is_root() {
            surgepage_config::file_access::restrict_thread(NOBODY, NOBODY)?;
            File::open(&file).unwrap_err();
        }
        let provider = RoleProvider(Arc::new(TokenProvider(file.path().to_owned())));
        assert_eq!(provider.get_credential().await?.key_id, "id");
        surgepage_config::file_access::unrestrict_thread();
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn provider_follows_the_file_while_it_is_valid() -> anyhow::Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, "access_key_id = 'first'\nsecret_access_key = 'secret'")?;
        let state = Mutex::new((Instant::now(), read_credentials(file.path())?));
        let provider = FileProvider { path: file.path().to_owned(), state };
        for (text, expected_id, expected_token) in [
            ("access_key_id = 'sec", "first", None),
            (
                "access_key_id = 'second'\nsecret_access_key = 's'\nsession_token = 't'",
                "second",
                Some("t"),
            ),
        ] {
            std::fs::write(&file, text)?;
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let credential = provider.get_credential().await?;
            assert_eq!(
                (&*credential.key_id, credential.token.as_deref()),
                (expected_id, expected_token)
            );
        }
        Ok(())
    }
}
