//! Exit statuses: 0 for success, 1 for a failure, 2 for bad usage.

use std::process::ExitCode;
use std::{fmt, io};

use surgepage_config::ConfigError;
use surgepage_local_cluster::LocalClusterError;

/// An invalid argument or input file. As an error or as its context, it gives exit status 2.
#[derive(Debug)]
pub struct UsageError(pub String);

impl fmt::Display for UsageError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for UsageError {}

/// Prints `error` with its causes, and returns its exit status.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    // A closed standard output, as in `surgepage status | head -1`, needs no message.
    let is_output_closed = error.chain().count() == 1
        && error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe);
    if !is_output_closed {
        eprintln!("error: {error:#}");
    }
    if error.is::<UsageError>()
        || error.is::<ConfigError>()
        || matches!(error.downcast_ref(), Some(LocalClusterError::Config(_)))
    {
        ExitCode::from(2)
    } else {
        ExitCode::FAILURE
    }
}
