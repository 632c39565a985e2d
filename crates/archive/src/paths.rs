//! The top-level paths by which the backend recognizes an archive.

pub(crate) const IDENTITY_PATH: &str = "identity";
pub(crate) const LOG_DIRECTORY: &str = "log";
pub(crate) const MANIFEST_DIRECTORY: &str = "manifests";
pub(crate) const OWNER_DIRECTORY: &str = "owners";
