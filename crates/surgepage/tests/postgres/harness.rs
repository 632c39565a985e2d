//! A cluster with a PostgreSQL database, and SQL sessions on its nodes.

use std::fs::{self, File};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postgres::SimpleQueryMessage;
use surgepage_config::ClusterConfig;
use surgepage_local_cluster::{ClusterLayout, LocalCluster};
use surgepage_local_postgres::LocalDatabase;
use surgepage_postgres_process::{Endpoint, Installation, TemporaryServer, run_command};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

pub const BINARY: &str = env!("CARGO_BIN_EXE_surgepage");
pub const WITHOUT_CACHE: &str = "--page-cache-size=0";
pub const TIMEOUT: Duration = Duration::from_secs(180);

pub struct TestDatabase {
    database: LocalDatabase,
    pub runtime: Runtime,
    _directory: TempDir,
}

impl TestDatabase {
    /// Creates an empty database, or returns `None` if PostgreSQL is not available.
    pub fn create(edit_config: impl FnOnce(&mut ClusterConfig)) -> Result<Option<Self>> {
        static IS_TEMPLATE_USED: AtomicBool = AtomicBool::new(false);
        let Some(installation) = Installation::find_for_test() else { return Ok(None) };
        // Each database of a test has its own system identifier.
        if IS_TEMPLATE_USED.swap(true, Ordering::Relaxed) {
            return Self::import(&TemporaryServer::create(&installation, &[])?, edit_config)
                .map(Some);
        }
        Self::import_directory(&prepare_template(&installation)?, installation, edit_config)
            .map(Some)
    }

    pub fn import(
        backup: &TemporaryServer,
        edit_config: impl FnOnce(&mut ClusterConfig),
    ) -> Result<Self> {
        let installation = backup.endpoint.installation.clone();
        Self::import_directory(&backup.data_directory, installation, edit_config)
    }

    fn import_directory(
        data_directory: &Path,
        installation: Installation,
        edit_config: impl FnOnce(&mut ClusterConfig),
    ) -> Result<Self> {
        let (binary, directory) = (Path::new(BINARY), TempDir::new()?);
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let mut cluster =
            LocalCluster::create(binary, directory.path(), &ClusterLayout::default(), |config| {
                config.enable_test_features = true;
                edit_config(config);
            })?;
        let mut command = Command::new(binary);
        command.args(["postgres", "import"]).arg(data_directory);
        run_command(command.arg("--cluster").arg(cluster.get_config_path()))?;
        let imported_config = ClusterConfig::load(&cluster.get_config_path())?;
        cluster.update_config(|config| *config = imported_config)?;
        let mut database = runtime.block_on(LocalDatabase::start(binary, cluster, installation))?;
        // Hits and evictions both occur, and most reads still reach the page servers.
        database.page_cache_size = Some("1MiB");
        Ok(Self { database, runtime, _directory: directory })
    }
}

/// Returns a new database's data directory, which all tests share and none may change.
fn prepare_template(installation: &Installation) -> Result<PathBuf> {
    let server_path = installation.bin_directory.join("postgres");
    let key = BuildHasherDefault::<DefaultHasher>::new()
        .hash_one((&server_path, server_path.metadata()?.modified()?));
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("initdb-{key:x}"));
    let lock_file = File::create(path.with_extension("lock"))?;
    lock_file.lock()?;
    if !path.exists() {
        let server = TemporaryServer::create(installation, &[])?;
        let staging_directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR"))?;
        let copy_path = staging_directory.path().join("data");
        run_command(Command::new("cp").arg("-a").args([&server.data_directory, &copy_path]))?;
        fs::rename(copy_path, &path)?;
    }
    Ok(path)
}

impl std::ops::Deref for TestDatabase {
    type Target = LocalDatabase;

    fn deref(&self) -> &LocalDatabase {
        &self.database
    }
}

/// A connection that stays open between statements.
pub struct Session(postgres::Client);

impl Session {
    pub fn connect(endpoint: &Endpoint) -> Result<Self> {
        Self::connect_to_database(endpoint, "postgres")
    }

    pub fn connect_to_database(endpoint: &Endpoint, name: &str) -> Result<Self> {
        let mut config = postgres::Config::new();
        config.dbname(name);
        config.host_path(&endpoint.socket_directory).port(endpoint.port).user("postgres");
        Ok(Self(config.connect(postgres::NoTls)?))
    }

    /// Returns one line for each row, with `|` between the columns.
    pub fn run_sql(&mut self, statements: &str) -> Result<String> {
        let messages = self.0.simple_query(statements)?;
        let lines = messages.iter().filter_map(|message| {
            let SimpleQueryMessage::Row(row) = message else { return None };
            let columns = (0..row.len()).map(|index| row.get(index).unwrap_or_default());
            Some(columns.collect::<Vec<_>>().join("|"))
        });
        Ok(lines.collect::<Vec<_>>().join("\n"))
    }

    pub fn check_rows(&mut self, statements: &str, expected: &str) -> Result<()> {
        let actual = self.run_sql(statements)?;
        ensure!(actual == expected, "{statements} returned {actual:?}; expected {expected:?}");
        Ok(())
    }
}

pub fn wait_until(description: &str, mut is_done: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done()? {
        ensure!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

pub fn wait_until_true(endpoint: &Endpoint, query: &str) -> Result<()> {
    wait_until(query, || Ok(endpoint.run_sql(query)? == "t"))
}

#[track_caller]
pub fn assert_error_contains<T>(result: Result<T, impl std::fmt::Display>, expected: &str) {
    let Err(error) = result else { panic!("expected an error with {expected:?}") };
    assert!(format!("{error:#}").contains(expected), "expected {expected:?} in: {error:#}");
}

/// Lets the primary at `endpoint` start queries while it cannot reach the log.
pub fn disable_primary_lease(endpoint: &Endpoint) -> Result<()> {
    Ok(std::fs::write(endpoint.socket_directory.join("data/surgepage/confirm-primary"), "")?)
}

/// Compiles the C `source` of an extension in `directory`, and returns the library's path.
pub fn compile_extension(directory: &Path, source: &str) -> Result<String> {
    const MAGIC_BLOCK: &str = r#"
        struct { int sizes[6]; char abi[32]; char *module[2]; } magic =
            {{72, 1800, 100, 32, 64, 1}, "PostgreSQL"};
        void *Pg_magic_func(void) { return &magic; }"#;
    fs::write(directory.join("example.c"), [MAGIC_BLOCK, source].concat())?;
    let arguments = ["-shared", "-fPIC", "example.c", "-o", "example.so"];
    run_command(Command::new("cc").args(arguments).current_dir(directory))?;
    Ok(directory.join("example.so").display().to_string())
}

/// Checks every table and B-tree of every database.
pub fn run_amcheck(endpoint: &Endpoint) -> Result<()> {
    endpoint.run_program(
        "pg_amcheck",
        &["--all", "--install-missing", "--heapallindexed", "--parent-check"],
    )?;
    Ok(())
}

/// A child process that is killed when it is dropped.
pub struct ChildGuard(pub std::process::Child);

impl ChildGuard {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        Ok(Self(command.spawn()?))
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
