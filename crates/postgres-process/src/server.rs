//! A stock server in a temporary directory, which stops and disappears when it is dropped.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::{Endpoint, Installation, ProcessError, run_command};

const START_TIMEOUT: Duration = Duration::from_secs(300);

/// Returns a loopback TCP port that was free a moment ago.
pub fn find_free_port() -> io::Result<u16> {
    Ok(TcpListener::bind("127.0.0.1:0")?.local_addr()?.port())
}

/// A server under `TMPDIR`. By default it listens only on a socket in its private directory.
#[derive(Debug)]
pub struct TemporaryServer {
    /// Where clients connect.
    pub endpoint: Endpoint,
    /// `PGDATA`.
    pub data_directory: PathBuf,
    /// The parent of the data directory. The server's account may write other files here.
    pub directory: TempDir,
    postmaster: Option<Child>,
}

impl TemporaryServer {
    /// Runs `initdb`, adds `settings` as lines of the configuration file, and starts the server.
    pub fn start_new(installation: &Installation, settings: &[&str]) -> Result<Self, ProcessError> {
        let mut server = Self::create(installation, &[])?;
        server.append_settings(settings)?;
        server.start()?;
        Ok(server)
    }

    /// Runs `initdb` with the additional `initdb_arguments`, and does not start the server.
    pub fn create(
        installation: &Installation,
        initdb_arguments: &[&str],
    ) -> Result<Self, ProcessError> {
        let server = Self::allocate(installation)?;
        let mut command = installation.create_command("initdb");
        command.args(["--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-locale"]);
        command.arg("--no-sync").args(initdb_arguments).arg(&server.data_directory);
        run_command(&mut command)?;
        server.append_settings(&["listen_addresses = ''"])?;
        Ok(server)
    }

    /// Copies the running server with `pg_basebackup`, WAL included, and does not start the copy.
    pub fn take_base_backup(&self) -> Result<Self, ProcessError> {
        self.endpoint.take_base_backup(&[])
    }

    /// Adds lines such as `fsync = off` to the configuration file.
    pub fn append_settings(&self, settings: &[&str]) -> io::Result<()> {
        let path = self.data_directory.join("postgresql.conf");
        writeln!(File::options().append(true).open(path)?, "{}", settings.join("\n"))
    }

    /// Starts the server and waits until it accepts connections.
    pub fn start(&mut self) -> Result<(), ProcessError> {
        let postmaster = self.spawn_postmaster()?;
        let postmaster = self.postmaster.insert(postmaster);
        let deadline = Instant::now() + START_TIMEOUT;
        while !self.endpoint.is_ready() {
            if postmaster.try_wait()?.is_some() || Instant::now() > deadline {
                return Err(self.describe_failure());
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// Runs the server until it exits by itself, as with `recovery_target_action = shutdown`.
    pub fn run_until_exit(&mut self) -> Result<(), ProcessError> {
        let status = self.spawn_postmaster()?.wait()?;
        if status.success() { Ok(()) } else { Err(self.describe_failure()) }
    }

    /// Stops the server with a shutdown checkpoint.
    pub fn stop(&mut self) -> io::Result<()> {
        self.stop_with_signal(Signal::SIGINT)
    }

    /// Stops the server without a checkpoint, so that the next start runs crash recovery.
    pub fn stop_immediately(&mut self) -> io::Result<()> {
        self.stop_with_signal(Signal::SIGQUIT)
    }

    /// Returns everything that the server has logged.
    pub fn read_log(&self) -> String {
        let bytes = fs::read(self.directory.path().join("server.log")).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    fn allocate(installation: &Installation) -> io::Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("surgepage-postgres-")
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir()?;
        installation.account.take_ownership(directory.path())?;
        let endpoint = Endpoint {
            installation: installation.clone(),
            socket_directory: directory.path().to_owned(),
            port: find_free_port()?,
        };
        let data_directory = directory.path().join("data");
        Ok(Self { endpoint, data_directory, directory, postmaster: None })
    }

    fn spawn_postmaster(&self) -> io::Result<Child> {
        let log_path = self.directory.path().join("server.log");
        let log_file = File::options().create(true).append(true).open(log_path)?;
        let mut command = self.endpoint.installation.create_command("postgres");
        command.arg("-D").arg(&self.data_directory).arg("-k").arg(&self.endpoint.socket_directory);
        command.args(["-p", &self.endpoint.port.to_string()]);
        command.stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file).spawn()
    }

    fn stop_with_signal(&mut self, signal: Signal) -> io::Result<()> {
        if let Some(mut postmaster) = self.postmaster.take()
            && postmaster.try_wait()?.is_none()
        {
            kill(Pid::from_raw(postmaster.id().cast_signed()), signal)?;
            postmaster.wait()?;
        }
        Ok(())
    }

    fn describe_failure(&self) -> ProcessError {
        ProcessError::Failed {
            exit_code: None,
            program: "postgres".to_owned(),
            output: self.read_log(),
        }
    }
}

impl Endpoint {
    /// Like [`TemporaryServer::take_base_backup`], with more `arguments` for `pg_basebackup`.
    pub fn take_base_backup(&self, arguments: &[&str]) -> Result<TemporaryServer, ProcessError> {
        let copy = TemporaryServer::allocate(&self.installation)?;
        let mut command = self.create_command("pg_basebackup");
        command.args(["--checkpoint=fast", "--no-sync", "--pgdata"]).arg(&copy.data_directory);
        run_command(command.args(arguments))?;
        Ok(copy)
    }
}

impl Drop for TemporaryServer {
    fn drop(&mut self) {
        let _ = self.stop_immediately();
    }
}
