//! Locates the binaries of a supported PostgreSQL version, and installs them on request.

use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::unistd::Uid;

use crate::{Account, ProcessError, run_command};

/// PostgreSQL keeps its WAL format and its extension ABI within a major version.
pub const MAJOR_VERSION: &str = "18";

/// The release that the demo and the tests install.
pub const TESTED_VERSION: &str = "18.6";

/// The environment variable that names the directory of PostgreSQL's binaries.
pub const BIN_DIRECTORY_VARIABLE: &str = "SURGEPAGE_POSTGRES_BIN";

/// Where the Debian and RPM packages put the binaries, outside `PATH`.
const PACKAGE_DIRECTORIES: [&str; 2] = ["/usr/lib/postgresql/18/bin", "/usr/pgsql-18/bin"];

/// Returns whether `version`, such as `18.7 (Debian 18.7-1)`, is a release of [`MAJOR_VERSION`].
pub fn is_supported_version(version: &str) -> bool {
    version.split('.').next() == Some(MAJOR_VERSION)
}

/// An installation of [`MAJOR_VERSION`].
#[derive(Clone, Debug)]
pub struct Installation {
    /// The directory of `postgres`, `psql` and the other programs.
    pub bin_directory: PathBuf,
    /// The account under which they run.
    pub account: Account,
}

impl Installation {
    /// Uses the directory in [`BIN_DIRECTORY_VARIABLE`] if that is set. Otherwise searches `PATH`,
    /// the distributions' directories and the cache directory.
    pub fn find() -> Result<Self, ProcessError> {
        if let Some(directory) = env::var_os(BIN_DIRECTORY_VARIABLE) {
            return Self::open(Path::new(&directory));
        }
        env::split_paths(&env::var_os("PATH").unwrap_or_default())
            .chain(PACKAGE_DIRECTORIES.map(PathBuf::from))
            .chain([get_cache_prefix().join("bin")])
            .find_map(|directory| Self::open(&directory).ok())
            .ok_or_else(|| {
                ProcessError::NotFound(format!(
                    "PostgreSQL {MAJOR_VERSION} is not installed: put its bin directory on PATH \
                     or in {BIN_DIRECTORY_VARIABLE}, or run `micromamba create -p {} -c \
                     conda-forge postgresql={TESTED_VERSION}`",
                    get_cache_prefix().display()
                ))
            })
    }

    /// Like [`Self::find`], but installs a missing PostgreSQL in the cache directory with
    /// micromamba.
    pub fn find_or_install() -> Result<Self, ProcessError> {
        if env::var_os(BIN_DIRECTORY_VARIABLE).is_some() {
            return Self::find();
        }
        let prefix = get_cache_prefix();
        let cache_directory = prefix.parent().expect("the prefix is inside the cache directory");
        fs::create_dir_all(cache_directory)?;
        // The lock keeps concurrent callers from using a partial installation.
        let lock_file = File::create(cache_directory.join("install.lock"))?;
        lock_file.lock()?;
        Self::find().or_else(|find_error| {
            run_command(
                Command::new("micromamba")
                    .args(["create", "--quiet", "--yes", "--channel", "conda-forge", "--prefix"])
                    .arg(&prefix)
                    .arg(format!("postgresql={TESTED_VERSION}")),
            )
            .map_err(|error| ProcessError::NotFound(format!("{find_error} ({error})")))?;
            Self::open(&prefix.join("bin"))
        })
    }

    /// Like [`Self::find_or_install`], but returns `None` if there is neither PostgreSQL nor
    /// micromamba.
    ///
    /// # Panics
    /// On any other failure, and on every failure if the environment has `CI=true`.
    pub fn find_for_test() -> Option<Self> {
        Self::find_or_install()
            .inspect_err(|error| {
                let has_micromamba = Command::new("micromamba").arg("--version").output().is_ok();
                assert!(!has_micromamba && env::var("CI").as_deref() != Ok("true"), "{error}");
                eprintln!("skipped: {error}");
            })
            .ok()
    }

    /// Creates a command that runs `program`, such as `pg_waldump`, under the account.
    pub fn create_command(&self, program: &str) -> Command {
        let mut command = Command::new(self.bin_directory.join(program));
        self.account.configure_command(&mut command);
        command
    }

    fn open(directory: &Path) -> Result<Self, ProcessError> {
        let server_path = directory.join("postgres");
        let version_line = run_command(Command::new(&server_path).arg("--version"))?;
        if !version_line.split_whitespace().nth(2).is_some_and(is_supported_version) {
            return Err(ProcessError::NotFound(format!(
                "{} is \"{version_line}\", but surgepage needs {MAJOR_VERSION}.x",
                server_path.display()
            )));
        }
        let bin_directory = server_path.canonicalize()?.with_file_name("");
        Ok(Self { bin_directory, account: Account::select()? })
    }
}

fn get_cache_prefix() -> PathBuf {
    // The unprivileged account cannot read root's home directory.
    let cache_directory = match env::home_dir() {
        Some(home_directory) if !Uid::effective().is_root() => home_directory.join(".cache"),
        _ => PathBuf::from("/var/cache"),
    };
    cache_directory.join(format!("surgepage/postgresql-{TESTED_VERSION}"))
}
