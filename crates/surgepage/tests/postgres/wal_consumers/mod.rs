//! Readers of WAL, replication slots and standby feedback, across changes of the primary.

mod feedback;
mod followers;
mod segments;
mod slots;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use surgepage_config::ClusterConfig;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_compute::request_promotion;
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::harness::TestDatabase;

const SEGMENT_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
enum Failover {
    Kill,
    CleanRestart,
    Promotion,
}

const FAILOVERS: [Failover; 3] = [Failover::Kill, Failover::CleanRestart, Failover::Promotion];

/// Creates a database with logical decoding and small WAL segments.
fn create_database(
    settings: &[&str],
    edit_config: impl FnOnce(&mut ClusterConfig),
) -> Result<Option<TestDatabase>> {
    let Some(installation) = Installation::find_for_test() else { return Ok(None) };
    let server = TemporaryServer::create(&installation, &["--wal-segsize=1"])?;
    server.append_settings(&["wal_level = logical", "max_prepared_transactions = 4"])?;
    server.append_settings(settings)?;
    TestDatabase::import(&server, edit_config).map(Some)
}

/// A primary and the read node that a promotion uses.
struct NodePair<'a> {
    database: &'a TestDatabase,
    primary: NodeProcess,
    read_node: NodeProcess,
}

impl<'a> NodePair<'a> {
    fn start(database: &'a TestDatabase) -> Result<Self> {
        let primary = database.start_node(&[])?;
        Ok(Self { database, primary, read_node: database.start_node(&["--read-node"])? })
    }

    fn run_sql(&self, script: &str) -> Result<String> {
        Ok(self.primary.endpoint.run_sql(script)?)
    }

    /// Makes both nodes remove the WAL and the other files that they do not retain.
    fn remove_old_wal(&self) -> Result<()> {
        for _ in 0..2 {
            self.run_sql("select pg_switch_wal(); checkpoint")?;
            self.read_node.endpoint.wait_for_replay(&self.primary.endpoint)?;
            self.read_node.endpoint.run_sql("checkpoint")?;
        }
        Ok(())
    }

    fn replace_primary(&mut self, failover: Failover) -> Result<()> {
        match failover {
            Failover::Kill => self.primary.send_signal(Signal::SIGKILL),
            Failover::CleanRestart => {
                self.primary.send_signal(Signal::SIGTERM);
                ensure!(self.primary.wait_for_exit()?.success(), "{}", self.primary.read_log());
            }
            Failover::Promotion => {
                let directory = &self.read_node.endpoint.socket_directory;
                let result = self.database.runtime.block_on(request_promotion(directory));
                ensure!(result.is_ok(), "{result:?}\n{}", self.read_node.read_log());
                let read_node = self.database.start_node(&["--read-node"])?;
                self.primary = std::mem::replace(&mut self.read_node, read_node);
                return Ok(());
            }
        }
        self.primary = self.database.start_node(&[])?;
        Ok(())
    }
}

type Segments = BTreeMap<String, Vec<u8>>;

/// Reads the segment files in `directory` whose names are from `first_name` to `last_name`.
fn read_segments(directory: &Path, first_name: &str, last_name: &str) -> Result<Segments> {
    let mut segments = Segments::new();
    for entry in directory.read_dir()? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.len() == 24 && (first_name..=last_name).contains(&&name[..]) {
            segments.insert(name.clone(), std::fs::read(directory.join(name))?);
        }
    }
    Ok(segments)
}

/// Checks that `directory` has every one of the `expected` segments, byte for byte.
fn check_segments(directory: &Path, expected: &Segments) -> Result<()> {
    ensure!(!expected.is_empty());
    for (name, expected_bytes) in expected {
        let path = directory.join(name);
        ensure!(path.exists(), "{} is missing", path.display());
        ensure!(std::fs::read(&path)? == *expected_bytes, "{} differs", path.display());
    }
    Ok(())
}

fn get_wal_directory(node: &NodeProcess) -> std::path::PathBuf {
    node.get_data_directory().join("pg_wal")
}
