//! No stock tool joins the histories from before and after a restore or a forced recovery.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use surgepage_local_cluster::LocalCluster;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::{Endpoint, TemporaryServer, run_command};

use crate::epochs::force_recovery;
use crate::harness::{BINARY, TIMEOUT, TestDatabase, assert_error_contains, wait_until};

const REFUSAL: &str = "not in this server's history";

/// A full backup, which can become a standby, and a directory of `pg_receivewal`.
struct Consumers {
    backup: TemporaryServer,
    wal_directory: PathBuf,
}

impl Consumers {
    fn create(primary: &Endpoint) -> Result<Self> {
        let backup = primary.take_base_backup(&[])?;
        let wal_directory = backup.directory.path().join("wal");
        std::fs::create_dir(&wal_directory)?;
        primary.installation.account.take_ownership(&wal_directory)?;
        let consumers = Self { backup, wal_directory };
        consumers.receive_wal(primary).map(|_| consumers)
    }

    fn receive_wal(&self, primary: &Endpoint) -> Result<String> {
        let write_record = || primary.run_sql("select pg_logical_emit_message(true, '', '')");
        let (end, _) = (write_record()?, write_record()?);
        let mut command = primary.create_command("pg_receivewal");
        command.args(["--no-loop", "--no-sync", "--endpos", &end, "--directory"]);
        Ok(run_command(command.arg(&self.wal_directory))?)
    }

    fn take_incremental_backup(&self, primary: &Endpoint) -> Result<TemporaryServer> {
        let manifest = self.backup.data_directory.join("backup_manifest");
        Ok(primary.take_base_backup(&["--incremental", &manifest.to_string_lossy()])?)
    }

    fn start_standby(&mut self, primary: &Endpoint) -> Result<()> {
        let source = format!(
            "primary_conninfo = 'host={} user=postgres'",
            primary.socket_directory.display()
        );
        self.backup.append_settings(&[&source, "fsync = off"])?;
        std::fs::write(self.backup.data_directory.join("standby.signal"), "")?;
        Ok(self.backup.start()?)
    }

    /// Checks that the nodes from `start_node` refuse these consumers, and serve new ones.
    fn check_fork(mut self, start_node: impl Fn(&str) -> Result<NodeProcess>) -> Result<()> {
        let read_node = start_node("--read-node")?;
        let primary = start_node("-csummarize_wal=on")?;
        primary.endpoint.run_sql(&"insert into t values (1); select pg_switch_wal();".repeat(4))?;
        assert_error_contains(self.receive_wal(&primary.endpoint), REFUSAL);
        assert_error_contains(self.take_incremental_backup(&primary.endpoint), REFUSAL);
        self.start_standby(&primary.endpoint)?;
        wait_until("the standby is refused", || {
            Ok(self.backup.read_log().contains("could not receive timeline history file"))
        })?;

        let mut consumers = Self::create(&primary.endpoint)?;
        let primary = start_node("-csummarize_wal=on")?;
        primary.endpoint.run_sql("insert into t values (1)")?;
        consumers.receive_wal(&primary.endpoint)?;
        consumers.take_incremental_backup(&primary.endpoint)?;
        consumers.start_standby(&primary.endpoint)?;
        for endpoint in [&read_node.endpoint, &consumers.backup.endpoint] {
            endpoint.wait_for_replay(&primary.endpoint)?;
            assert_eq!(endpoint.run_sql("select count(*) from t")?, "5");
        }
        Ok(())
    }
}

/// Returns consumers of a primary that has crashed, and a position before their backup.
fn create_first_history(database: &TestDatabase) -> Result<(Consumers, String)> {
    let primary = database.start_node(&["-csummarize_wal=on"])?;
    let position = primary
        .endpoint
        .run_sql("create table t (n int); select pg_logical_emit_message(false, '', '') - '0/0'")?;
    Ok((Consumers::create(&primary.endpoint)?, position))
}

#[test]
fn restored_cluster_refuses_the_consumers_of_its_source() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let (consumers, position) = create_first_history(&database)?;
    let directory = tempfile::tempdir()?;
    let mut command = Command::new(BINARY);
    command.args(["restore", "--position", &position, "--dir"]).arg(directory.path());
    command.arg("--cluster").arg(database.cluster.get_config_path());
    wait_until("the position is archived", || Ok(run_command(&mut command).is_ok()))?;
    let mut cluster = LocalCluster::open(Path::new(BINARY), directory.path())?;
    cluster.replace_ports()?;
    cluster.start_all()?;
    database.runtime.block_on(cluster.wait_until_ready(TIMEOUT))?;
    consumers.check_fork(|option| {
        let mut command = Command::new(BINARY);
        command.args(["postgres", "start", option, "-cwal_keep_size=1GB", "--cluster"]);
        command.arg(cluster.get_config_path());
        Ok(NodeProcess::start(command, &database.installation)?)
    })
}

#[test]
fn recovered_cluster_refuses_the_consumers_of_the_previous_epoch() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let (consumers, _) = create_first_history(&database)?;
    force_recovery(&database)?;
    database.runtime.block_on(database.cluster.wait_until_ready(TIMEOUT))?;
    consumers.check_fork(|option| Ok(database.start_node(&[option, "-cwal_keep_size=1GB"])?))
}
