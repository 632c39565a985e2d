//! Configures, starts and stops PostgreSQL.
//!
//! From the lowest priority to the highest, settings come from [`DEFAULT_SETTINGS`], the database's
//! own configuration files, the agent, and the node's options.

use std::fs::File;
use std::net::TcpListener;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::set_parent_process_death_signal;
use surgepage_format::Position;
use surgepage_postgres_preload::LIBRARY;
use surgepage_postgres_preload::message::{
    CATCH_UP_END_VARIABLE, CHECK_FILES_VARIABLE, DISABLED_RULE_VARIABLE, FILE_JOURNAL_PATH,
    LIBRARY_PATH, PAUSE_FILE_VARIABLE,
};
use surgepage_postgres_preload::settings::{DRY_RUN_VARIABLE, RESTRICTED_SETTINGS, Restriction};
use surgepage_postgres_process::{Installation, ProcessError, run_command};
use tokio::signal::unix::{SignalKind, signal};

use super::directory::NodeDirectory;
use super::{NodeContext, NodeOptions, Role, tls_fallback};
use crate::error::{ComputeError, Result, WithPath, refuse};

pub const CONFIG_FILE_NAME: &str = "surgepage.conf";

/// How long a postmaster may take to end as in a crash, before it is killed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// A checkpoint writes almost nothing. The library manages `full_page_writes` while it is not set.
const DEFAULT_SETTINGS: &str = "\
checkpoint_timeout = 30s
checkpoint_completion_target = 0
checkpoint_warning = 0
log_checkpoints = off
wal_init_zero = off
wal_buffers = 16MB
wal_writer_delay = 10ms
io_workers = 4
io_combine_limit = 256kB
io_max_combine_limit = 256kB
hot_standby_feedback = on
wal_receiver_status_interval = 1s
";

/// For a backup of a server that keeps its configuration outside the data directory. Its rules are
/// unknown, so only the owner of the node's directory can connect.
const DEFAULT_AUTHENTICATION: &str = "local all all peer\n";

/// The values of the settings that a dry run has printed.
pub struct ReportedSettings(String);

impl ReportedSettings {
    pub fn get_value<T: std::str::FromStr>(&self, name: &str) -> Result<T> {
        let parse_line = |line: &str| line.strip_prefix(name)?.strip_prefix('=')?.parse().ok();
        let Some(value) = self.0.lines().rev().find_map(parse_line) else {
            refuse!("the dry run of PostgreSQL did not report {name}");
        };
        Ok(value)
    }
}

/// The command line of a node's PostgreSQL.
#[derive(Clone)]
pub struct Launcher {
    installation: Installation,
    data_directory: PathBuf,
    /// `name=value`, where a later value replaces an earlier one.
    settings: Vec<String>,
    /// They precede `settings`. See [`tls_fallback`].
    fallback_settings: Vec<String>,
    /// They precede `settings` too. See [`Self::select_access_files`].
    access_file_settings: Vec<String>,
    allows_test_features: bool,
}

impl Launcher {
    /// Writes the node's own files.
    pub fn prepare(
        installation: &Installation,
        directory: &NodeDirectory,
        options: &NodeOptions,
        allows_test_features: bool,
    ) -> Result<Self> {
        check_port(options)?;
        directory.write_file(LIBRARY_PATH, LIBRARY)?;
        directory.write_file(FILE_JOURNAL_PATH, "")?;
        let has_file = |name| directory.data_directory.join(name).symlink_metadata().is_ok();
        // `include_if_exists` also skips a file that it cannot read.
        let directive = if has_file("postgresql.conf") { "include" } else { "include_if_exists" };
        directory.write_file(
            CONFIG_FILE_NAME,
            format!("{DEFAULT_SETTINGS}{directive} 'postgresql.conf'\n"),
        )?;
        for (name, contents) in [("pg_hba.conf", DEFAULT_AUTHENTICATION), ("pg_ident.conf", "")] {
            if !has_file(name) {
                tracing::warn!("the database has no {name}; creating one with {contents:?}");
                directory.write_file(name, contents)?;
            }
        }
        if options.role != Role::Primary {
            directory.write_file("standby.signal", "")?;
        }
        let mut launcher = Self {
            installation: installation.clone(),
            data_directory: directory.data_directory.clone(),
            settings: list_settings(directory, options)?,
            fallback_settings: Vec::new(),
            access_file_settings: Vec::new(),
            allows_test_features,
        };
        launcher.add_library_setting()?;
        launcher.check_access_files()?;
        launcher.select_access_files()?;
        launcher.select_tls_files()?;
        Ok(launcher)
    }

    /// Fails unless the postmaster gets as far as the start of recovery.
    pub fn perform_dry_run(&self) -> Result<ReportedSettings> {
        let mut command = self.create_command(Position(0));
        command.env(DRY_RUN_VARIABLE, "1").arg("-clog_destination=stderr");
        Ok(ReportedSettings(run_command(&mut command)?))
    }

    /// Fails if the node could not start with the configuration files in `directory`. Unlike a dry
    /// run, it needs neither the port nor shared memory, so it works beside the running server.
    pub fn check_configuration(mut self, directory: &Path) -> Result<()> {
        self.data_directory = directory.to_owned();
        self.add_library_setting()?;
        self.select_access_files()?;
        self.select_tls_files()?;
        self.check_files()
    }

    /// Returns `name=value` for each of the settings of the certificate in `directory`.
    pub fn query_tls_settings(mut self, directory: &Path) -> Result<Vec<String>> {
        self.data_directory = directory.to_owned();
        self.fallback_settings.clear();
        let query = |name| Ok(format!("{name}={}", self.query_setting(name)?));
        tls_fallback::SETTING_NAMES.into_iter().map(query).collect()
    }

    /// Uses the previous certificate and key if `ALTER SYSTEM` has changed only one of them so far.
    pub fn select_tls_files(&mut self) -> Result<()> {
        self.fallback_settings.clear();
        let settings = tls_fallback::read_settings(&self.data_directory)?;
        if !settings.is_empty() {
            match self.check_files() {
                Err(error) if is_objection(&error) => {
                    tracing::warn!(%error, "a node that starts now keeps the previous certificate and key");
                    self.fallback_settings = settings;
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// Takes the access rules from the data directory if the configuration names a file outside it,
    /// as Debian's does. That file would be each machine's own.
    pub fn select_access_files(&mut self) -> Result<()> {
        self.access_file_settings.clear();
        for (name, path) in self.list_outside_access_files()? {
            let file_name = path.file_name().unwrap_or_default().display();
            self.access_file_settings.push(format!("{name}={file_name}"));
        }
        Ok(())
    }

    /// Fails if such a file has other rules than the stored one, since either may be the stricter.
    fn check_access_files(&self) -> Result<()> {
        for (name, path) in self.list_outside_access_files()? {
            let file_name = path.file_name().unwrap_or_default();
            let is_chosen = self.settings.iter().any(|own| own.starts_with(&format!("{name}=")));
            let is_equal = match std::fs::read(&path) {
                Err(error) => error.kind() == std::io::ErrorKind::NotFound,
                Ok(rules) => std::fs::read(self.data_directory.join(file_name)).ok() == Some(rules),
            };
            if !is_chosen && !is_equal {
                let (path, file_name) = (path.display(), file_name.display());
                refuse!(
                    "{name} is this machine's {path}, which differs from the database's {file_name}; \
                     choose one with `--set {name}={file_name}` or `--set {name}={path}`, and then \
                     remove {name} from the configuration"
                );
            }
        }
        Ok(())
    }

    fn list_outside_access_files(&self) -> Result<Vec<(&'static str, PathBuf)>> {
        let directory = self.data_directory.canonicalize().with_path(&self.data_directory)?;
        let mut files = Vec::new();
        for setting in RESTRICTED_SETTINGS {
            if setting.restriction == Restriction::DataFile {
                files.push((setting.name, PathBuf::from(self.query_setting(setting.name)?)));
            }
        }
        files.retain(|(_, path)| !path.starts_with(&directory));
        Ok(files)
    }

    fn check_files(&self) -> Result<()> {
        // Computing this setting loads the libraries.
        let arguments = ["-C", "shared_memory_size"];
        run_command(
            self.create_command(Position(0)).env(CHECK_FILES_VARIABLE, "1").args(arguments),
        )?;
        Ok(())
    }

    /// Puts the node's library before those that the configuration names now.
    pub fn add_library_setting(&mut self) -> Result<()> {
        self.settings.retain(|setting| !setting.contains(LIBRARY_PATH));
        let other_libraries = self.query_setting("shared_preload_libraries")?;
        let separator = if other_libraries.is_empty() { "" } else { "," };
        self.settings
            .push(format!("shared_preload_libraries={LIBRARY_PATH}{separator}{other_libraries}"));
        Ok(())
    }

    /// Raises each of the settings in `minimums` that is configured lower, and returns their values.
    pub fn raise_settings(
        &mut self,
        configured: &ReportedSettings,
        minimums: [(&str, u32); 5],
    ) -> Result<[u32; 5]> {
        let mut results = [0; 5];
        for ((name, minimum), result) in minimums.into_iter().zip(&mut results) {
            let value: u32 = configured.get_value(name)?;
            if value < minimum {
                tracing::warn!(
                    "raising {name} from {value} to {minimum} to replay the primary's WAL"
                );
                self.settings.push(format!("{name}={minimum}"));
            }
            *result = value.max(minimum);
        }
        Ok(results)
    }

    pub fn spawn_postmaster(
        &self,
        catch_up_end: Position,
        context: &NodeContext,
    ) -> Result<Postmaster> {
        let mut command = self.create_command(catch_up_end);
        context.flusher.share_queue(&mut command);
        if let Some(cache) = &context.page_cache {
            super::page_cache::share_cache(cache, &mut command);
        }
        // Signals from the terminal go to the agent alone, and its output is for scripts.
        command.process_group(0).stdout(std::io::stderr());
        // The library notices the agent's end only once it has connected, and not if it is stuck.
        let stop_with_agent =
            || Ok(set_parent_process_death_signal(Some(rustix::process::Signal::QUIT))?);
        // SAFETY: `prctl` is async-signal-safe.
        let child = unsafe { command.pre_exec(stop_with_agent) }.spawn()?;
        let id = Pid::from_raw(child.id().cast_signed());
        Ok(Postmaster { child, id, exit_status: None })
    }

    fn query_setting(&self, name: &str) -> Result<String> {
        Ok(run_command(self.create_command(Position(0)).args(["-C", name]))?)
    }

    fn create_command(&self, catch_up_end: Position) -> Command {
        let mut command = self.installation.create_command("postgres");
        command.current_dir(&self.data_directory).arg("-D").arg(&self.data_directory);
        let settings = [&self.fallback_settings, &self.access_file_settings, &self.settings];
        let settings = settings.into_iter().flatten();
        command.args(settings.flat_map(|setting| ["-c", setting])).stdin(Stdio::null());
        command
            .env("LD_PRELOAD", LIBRARY_PATH)
            .env(CATCH_UP_END_VARIABLE, catch_up_end.to_string());
        if !self.allows_test_features {
            command.env_remove(DISABLED_RULE_VARIABLE).env_remove(PAUSE_FILE_VARIABLE);
        }
        command
    }
}

/// Makes the child of `command` inherit `files`, which must stay open until it is spawned.
pub fn share_files(files: &[File], command: &mut Command) {
    let descriptors = Vec::from_iter(files.iter().map(File::as_raw_fd));
    let keep_files_open = move || {
        // SAFETY: the child has a copy of each descriptor.
        let borrow_file = |&descriptor| unsafe { BorrowedFd::borrow_raw(descriptor) };
        Ok(descriptors
            .iter()
            .map(borrow_file)
            .try_for_each(|file| fcntl_setfd(file, FdFlags::empty()))?)
    };
    // SAFETY: `fcntl` is async-signal-safe.
    unsafe { command.pre_exec(keep_files_open) };
}

/// Returns whether `error` is PostgreSQL's rejection of its configuration, and no failure to run.
pub fn is_objection(error: &ComputeError) -> bool {
    matches!(error, ComputeError::Process(ProcessError::Failed { exit_code: Some(1 | 2), .. }))
}

fn check_port(options: &NodeOptions) -> Result<()> {
    for host in options.listen_addresses.split(',').map(str::trim).filter(|host| !host.is_empty()) {
        if let Err(error) =
            TcpListener::bind((if host == "*" { "0.0.0.0" } else { host }, options.port))
        {
            refuse!("cannot listen at {host}:{}: {error}", options.port);
        }
    }
    Ok(())
}

fn list_settings(directory: &NodeDirectory, options: &NodeOptions) -> Result<Vec<String>> {
    let socket_directory = directory.path.display().to_string().replace('"', "\"\"");
    let mut settings = vec![format!("unix_socket_directories=\"{socket_directory}\"")];
    for setting in RESTRICTED_SETTINGS {
        if let Restriction::Fixed(value) = setting.restriction {
            settings.push(format!("{}={value}", setting.name));
        }
    }
    let mut wal_source = "";
    if options.role != Role::Primary {
        settings.push("allow_in_place_tablespaces=on".to_owned());
        if options.role == Role::ReadNode {
            wal_source = super::follower::CONNECTION_STRING;
        } else {
            settings.push("wal_retrieve_retry_interval=1d".to_owned());
        }
    }
    let port = options.port.to_string();
    let reserved_settings = [
        ("data_directory", "."),
        ("config_file", CONFIG_FILE_NAME),
        ("listen_addresses", &options.listen_addresses),
        ("port", &port),
        ("primary_conninfo", wal_source),
    ];
    for (name, value) in &options.settings {
        let name = name.to_ascii_lowercase().replace('-', "_");
        if reserved_settings.iter().any(|(reserved_name, _)| *reserved_name == name) {
            refuse!("the setting {name} cannot be overridden, because the compute node sets it");
        }
        // The node's health probe uses the socket in its directory.
        let suffix = match (name.as_str(), value.is_empty()) {
            ("unix_socket_directories", true) => format!("\"{socket_directory}\""),
            ("unix_socket_directories", false) => format!(",\"{socket_directory}\""),
            _ => String::new(),
        };
        settings.push(format!("{name}={value}{suffix}"));
    }
    settings.extend(reserved_settings.iter().map(|(name, value)| format!("{name}={value}")));
    Ok(settings)
}

/// Returns whether the server in `data_directory` accepts connections.
pub fn is_postmaster_ready(data_directory: &Path) -> bool {
    const STATUS_LINE_INDEX: usize = 7;
    let text = std::fs::read_to_string(data_directory.join("postmaster.pid")).unwrap_or_default();
    text.lines().nth(STATUS_LINE_INDEX).is_some_and(|line| line.starts_with("ready"))
}

/// PostgreSQL's parent process. Dropping it stops the server without a checkpoint.
pub struct Postmaster {
    child: Child,
    pub id: Pid,
    exit_status: Option<ExitStatus>,
}

impl Postmaster {
    pub fn send_signal(&self, signal: Signal) {
        // The id stays ours until the child has been awaited.
        if self.exit_status.is_none() {
            let _ = kill(self.id, signal);
        }
    }

    pub async fn wait_until_ready(&mut self, data_directory: &Path) -> Result<()> {
        loop {
            if let Some(status) = self.poll_exit_status()? {
                return Err(ComputeError::PostgresExited(status));
            }
            if is_postmaster_ready(data_directory) {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    pub async fn wait_for_exit(&mut self) -> Result<()> {
        let mut child_signals = signal(SignalKind::child())?;
        loop {
            match self.poll_exit_status()? {
                Some(status) if status.success() => return Ok(()),
                Some(status) => return Err(ComputeError::PostgresExited(status)),
                None => child_signals.recv().await,
            };
        }
    }

    fn poll_exit_status(&mut self) -> Result<Option<ExitStatus>> {
        self.exit_status = self.child.try_wait()?;
        Ok(self.exit_status)
    }
}

impl Drop for Postmaster {
    fn drop(&mut self) {
        self.send_signal(Signal::SIGQUIT);
        self.send_signal(Signal::SIGCONT);
        let start_time = Instant::now();
        // The directory stays locked until the server is gone. It kills slow children after 5 s.
        while let Ok(None) = self.child.try_wait() {
            if start_time.elapsed() >= EXIT_TIMEOUT {
                self.send_signal(Signal::SIGKILL);
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}
