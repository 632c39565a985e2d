//! The crate's error type.

use std::fmt;
use std::path::{Path, PathBuf};

/// A failed operation on the certificate directory.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum CertificateError {
    /// The operation would break a rule.
    #[error("{0}")]
    Invalid(String),
    /// A file cannot be read, parsed or written.
    #[error("{path}: {reason}")]
    File { path: PathBuf, reason: String },
    /// Generating a key or a signature failed.
    #[error(transparent)]
    Signing(#[from] rcgen::Error),
}

pub(crate) fn describe_file_error<E: fmt::Display>(path: &Path) -> impl Fn(E) -> CertificateError {
    |error| CertificateError::File { path: path.to_owned(), reason: error.to_string() }
}
