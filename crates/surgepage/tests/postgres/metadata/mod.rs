//! State outside relation pages: configuration, user files, unlogged tables and snapshots.

mod configuration;
mod damage;
mod random_ddl;
mod shutdown;
mod slru_segments;
mod snapshots;

use std::fs;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres::Lsn;

use crate::harness::{TestDatabase, wait_until};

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
fn publish_snapshot(primary: &NodeProcess) -> Result<()> {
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
    let config = database.cluster.get_config();
    let url = &config.archive.as_ref().context("the cluster has no archive")?.url;
    let root = url.trim_start_matches("file://");
    let entries =
        fs::read_dir(format!("{root}/objects/postgres/{}/{directory}", config.cluster_id));
    let mut paths = entries?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}
