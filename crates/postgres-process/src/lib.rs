//! Finds a PostgreSQL installation, and runs its programs and temporary servers.
//!
//! PostgreSQL refuses to run as root. When the caller is root, every program runs as `postgres`,
//! or as `nobody` if there is no such account.

mod account;
mod endpoint;
mod installation;
mod pgbench;
mod server;

use std::process::Command;

pub use account::{Account, get_transferred_mode, list_directory};
pub use endpoint::Endpoint;
pub use installation::{
    BIN_DIRECTORY_VARIABLE, Installation, MAJOR_VERSION, TESTED_VERSION, is_supported_version,
};
pub use pgbench::PgbenchRun;
pub use server::{TemporaryServer, find_free_port};

/// A failure to find or run PostgreSQL.
#[derive(Debug, thiserror::Error)]
pub enum ProcessError {
    /// There is no installation of a supported version.
    #[error("{0}")]
    NotFound(String),
    /// A program could not be started, or it failed.
    #[error("{program} failed: {output}")]
    Failed {
        /// The program's path.
        program: String,
        /// Absent if it is unknown, or the program did not start, or a signal ended it.
        exit_code: Option<i32>,
        /// Its exit status and error output.
        output: String,
    },
    /// A file operation failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Runs `command` and returns its standard output without trailing white space.
pub fn run_command(command: &mut Command) -> Result<String, ProcessError> {
    let program = command.get_program().display().to_string();
    let result = command.output();
    let exit_code = result.as_ref().ok().and_then(|output| output.status.code());
    let output = match result {
        Ok(output) if output.status.success() => {
            return Ok(String::from_utf8_lossy(&output.stdout).trim_end().to_owned());
        }
        Ok(output) => {
            format!("{}: {}", output.status, String::from_utf8_lossy(&output.stderr).trim_end())
        }
        Err(error) => error.to_string(),
    };
    Err(ProcessError::Failed { program, exit_code, output })
}
