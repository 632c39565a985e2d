//! State outside relation pages: configuration, user files, unlogged tables and snapshots.

mod branches;
mod configuration;
mod damage;
mod failed_start;
mod file_history;
mod invalid_configuration;
mod local_damage;
mod new_archive;
mod object_retention;
mod orphaned_manifests;
mod random_ddl;
mod random_history;
mod repeated_restore;
mod restored_files;
mod restored_stock_files;
mod root_agent;
mod server_logs;
mod shutdown;
mod silent_archive;
mod slot_files;
mod slru_segments;
mod snapshots;
mod start_and_promotion;
mod time_travel;

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use surgepage_format::Position;
use surgepage_local_cluster::LocalCluster;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres::Lsn;
use surgepage_postgres_process::run_command;

use crate::harness::{BINARY, TIMEOUT, TestDatabase, wait_until};

fn shut_down_node(node: &mut NodeProcess) -> Result<()> {
    node.send_signal(Signal::SIGTERM);
    ensure!(node.wait_for_exit()?.success(), "the shutdown failed:\n{}", node.read_log());
    Ok(())
}

fn promote_node(database: &TestDatabase, node: &NodeProcess) -> Result<()> {
    let directory = &node.endpoint.socket_directory;
    database.runtime.block_on(surgepage_postgres_compute::request_promotion(directory))?;
    Ok(())
}

/// Runs a checkpoint, and waits until its snapshot or a later one is in the archive.
pub fn publish_snapshot(primary: &NodeProcess) -> Result<()> {
    let script = "checkpoint; select checkpoint_lsn from pg_control_checkpoint()";
    let parse_lsn = |text: &str| text.parse::<Lsn>().ok().map(|lsn| lsn.0);
    let checkpoint = parse_lsn(&primary.endpoint.run_sql(script)?).context("the LSN is invalid")?;
    let is_published = |line: &str| {
        line.split_once("snapshot checkpoint=").and_then(|(_, text)| parse_lsn(text))
            >= Some(checkpoint)
    };
    wait_until("the snapshot is published", || Ok(primary.read_log().lines().any(is_published)))
}

fn append_line(node: &NodeProcess, name: &str, line: &str) -> Result<()> {
    let path = node.get_data_directory().join(name);
    Ok(writeln!(fs::File::options().append(true).create(true).open(path)?, "{line}")?)
}

/// Returns the sorted files of PostgreSQL's objects in `directory`, with their second copies.
fn list_objects(database: &TestDatabase, directory: &str) -> Result<Vec<PathBuf>> {
    let prefix = format!("objects/postgres/{}", database.cluster.get_config().cluster_id);
    let entries = fs::read_dir(get_archive_directory(database).join(prefix).join(directory));
    let mut paths = entries?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

/// Deletes the log replicas' metadata snapshots, and keeps them from copying more.
fn block_replica_copies(database: &TestDatabase) -> Result<()> {
    for replica in &database.cluster.get_config().log_replicas {
        let path = replica.data_directory.join("metadata");
        if path.exists() {
            fs::remove_dir_all(&path)?;
        }
        fs::write(path, "")?;
    }
    Ok(())
}

/// Like [`TestDatabase::create`], but only the archive has the metadata snapshots.
fn create_database_without_copies() -> Result<Option<TestDatabase>> {
    let database = TestDatabase::create(|_| {})?;
    database.iter().try_for_each(block_replica_copies).map(|()| database)
}

/// Makes the durable state too large for the log, so that each save needs the archive.
fn enlarge_state(primary: &NodeProcess) -> Result<()> {
    for index in 0..16 {
        write_random_file(primary, &format!("padding-{index}"), 60_000)?;
    }
    Ok(primary.endpoint.run_sql("select pg_reload_conf()").map(drop)?)
}

/// Returns the directory of the cluster's first archive.
fn get_archive_directory(database: &TestDatabase) -> PathBuf {
    let archive = database.cluster.get_config().archive.as_ref().expect("an archive exists");
    archive.url.trim_start_matches("file://").into()
}

/// Writes `length` incompressible bytes to `name` in the data directory, and returns them.
fn write_random_file(node: &NodeProcess, name: &str, length: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    fastrand::fill(&mut bytes);
    fs::write(node.get_data_directory().join(name), &bytes)?;
    Ok(bytes)
}

fn run_cluster_command(database: &TestDatabase, arguments: &[&str]) -> Result<String> {
    let mut command = Command::new(BINARY);
    command.args(arguments).arg("--cluster").arg(database.cluster.get_config_path());
    Ok(run_command(&mut command)?)
}

/// Runs `script`, saves one WAL record, and returns that record's end.
fn save_record_after(primary: &NodeProcess, script: &str) -> Result<Position> {
    let script = format!("{script}; select pg_logical_emit_message(false, '', '', true) - '0/0'");
    Ok(Position(primary.endpoint.run_sql(&script)?.lines().last().unwrap_or_default().parse()?))
}

/// Restores `position` once it is archived, and passes the new cluster's primary to `check_node`.
pub fn check_restored_primary(
    database: &TestDatabase,
    position: Position,
    check_node: impl FnOnce(&NodeProcess) -> Result<()>,
) -> Result<()> {
    check_copied_primary(database, &["restore"], position, |node, _| check_node(&node))
}

/// Like [`check_restored_primary`], with any `subcommand` that creates a cluster at a position.
/// `check_node` also gets a function that starts another primary.
fn check_copied_primary(
    database: &TestDatabase,
    subcommand: &[&str],
    position: Position,
    check_node: impl FnOnce(NodeProcess, &dyn Fn() -> Result<NodeProcess>) -> Result<()>,
) -> Result<()> {
    wait_until_restorable(database, position)?;
    let directory = tempfile::tempdir()?;
    let path = directory.path().to_str().context("the path is not UTF-8")?;
    run_cluster_command(
        database,
        &[subcommand, &["--position", &position.to_string(), "--dir", path]].concat(),
    )?;
    let mut cluster = LocalCluster::open(BINARY.as_ref(), directory.path())?;
    cluster.replace_ports()?;
    cluster.start_all()?;
    database.runtime.block_on(cluster.wait_until_ready(TIMEOUT))?;
    let start_primary = || {
        let mut command = Command::new(BINARY);
        command.args(["postgres", "start", "--cluster"]).arg(cluster.get_config_path());
        anyhow::Ok(NodeProcess::start(command, &database.installation)?)
    };
    check_node(start_primary()?, &start_primary)
}

fn wait_until_restorable(database: &TestDatabase, position: Position) -> Result<()> {
    wait_until("the position is restorable", || {
        let output = run_cluster_command(database, &["archive", "range", "--json"])?;
        let range: serde_json::Value = serde_json::from_str(&output)?;
        Ok(!range["oldest"].is_null() && range["newest"].as_u64() >= Some(position.0))
    })
}
