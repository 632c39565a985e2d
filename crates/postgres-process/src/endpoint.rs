//! Runs PostgreSQL's client programs against one server.

use std::path::PathBuf;
use std::process::Command;

use crate::{Installation, ProcessError, run_command};

/// The Unix socket of a server that trusts the local user `postgres`.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// The source of the client programs.
    pub installation: Installation,
    /// The directory of the server's socket.
    pub socket_directory: PathBuf,
    /// The server's port.
    pub port: u16,
}

impl Endpoint {
    /// Creates a command for a client `program`, such as `pgbench`, that connects to the database
    /// `postgres` as the user `postgres`.
    pub fn create_command(&self, program: &str) -> Command {
        let mut command = self.installation.create_command(program);
        // Variables such as PGHOSTADDR and PGSERVICE would redirect the client to another server.
        for (name, _) in std::env::vars_os() {
            if name.as_encoded_bytes().starts_with(b"PG") {
                command.env_remove(name);
            }
        }
        command.env("PGHOST", &self.socket_directory).env("PGPORT", self.port.to_string());
        command.env("PGUSER", "postgres").env("PGDATABASE", "postgres");
        command
    }

    /// Runs a client `program` and returns its output.
    pub fn run_program(&self, program: &str, arguments: &[&str]) -> Result<String, ProcessError> {
        run_command(self.create_command(program).args(arguments))
    }

    /// Runs a psql `script` up to its first error. Returns one line for each row, with `|` between
    /// the columns.
    pub fn run_sql(&self, script: &str) -> Result<String, ProcessError> {
        let script_file = tempfile::NamedTempFile::new()?;
        std::fs::write(&script_file, script)?;
        let mut command = self.create_command("psql");
        run_command(command.args(["-XAtq", "-v", "ON_ERROR_STOP=1"]).stdin(script_file.reopen()?))
    }

    /// Waits up to five minutes until this standby has replayed every commit of `primary`.
    pub fn wait_for_replay(&self, primary: &Self) -> Result<(), ProcessError> {
        // The flush position can be inside a record, but this record's end cannot.
        let lsn = primary.run_sql("select pg_logical_emit_message(false, '', '', true)")?;
        self.run_sql(&format!(
            "set statement_timeout = '5min'; do $$ begin while pg_last_wal_replay_lsn() < '{lsn}' \
             loop perform pg_sleep(0.005); commit; end loop; end $$"
        ))
        .map(drop)
    }

    /// Returns whether the server accepts connections.
    pub fn is_ready(&self) -> bool {
        self.run_program("pg_isready", &[]).is_ok()
    }
}
