//! A configuration with which no node starts stays out of the cluster, and hides no other change.

use std::fs;

use anyhow::Result;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use surgepage_local_cluster::{ClusterLayout, LocalCluster};
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_compute::Backup;
use surgepage_postgres_process::{Installation, TemporaryServer};

use super::{append_line, promote_node, publish_snapshot};
use crate::harness::{BINARY, TIMEOUT, TestDatabase, assert_error_contains};

const STRICT_RULES: &str = "local all contractor reject\nlocal all all trust\n";

#[test]
fn alter_system_refuses_a_value_with_which_no_node_starts() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let result = primary.endpoint.run_sql("alter system set shared_preload_libraries = 'absent'");
    assert_error_contains(result, "no compute node would start");
    primary.endpoint.run_sql("alter system set jit = off")?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("show jit")?, "off");
    Ok(())
}

#[test]
fn access_rule_is_saved_while_the_saved_configuration_fails_its_check() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let external_path = primary.endpoint.socket_directory.with_file_name("external");
    fs::write(&external_path, "")?;
    append_line(&primary, "postgresql.conf", &format!("include '{}'", external_path.display()))?;
    primary.endpoint.run_sql("create role contractor login; select pg_reload_conf()")?;
    let read_node = database.start_node(&["--read-node"])?;
    fs::remove_file(&external_path)?;
    fs::write(primary.get_data_directory().join("pg_hba.conf"), STRICT_RULES)?;
    assert_eq!(primary.endpoint.run_sql("select pg_reload_conf()")?, "t");
    fs::write(&external_path, "")?;
    promote_node(&database, &read_node)?;
    assert_error_contains(read_node.endpoint.run_sql("\\connect - contractor"), "rejects");
    Ok(())
}

#[test]
fn unusable_log_directory_fences_nobody_and_reaches_no_later_node() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    for setting in ["-clog_directory=missing/log", "-clog_filename=missing/log"] {
        assert!(database.start_node(&["-clogging_collector=on", setting]).is_err());
        primary.endpoint.run_sql("create table t (); drop table t")?;
    }
    append_line(
        &primary,
        "postgresql.conf",
        "logging_collector = on\nlog_directory = 'missing/log'",
    )?;
    primary.endpoint.run_sql("select pg_reload_conf()")?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("show log_directory")?, "log");
    Ok(())
}

#[test]
fn promotion_keeps_a_reset_in_an_auto_configuration_that_is_not_inline() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let padding = "x".repeat(70_000);
    primary
        .endpoint
        .run_sql(&format!("alter system set a.b = '{padding}'; alter system set geqo = off"))?;
    let read_node = database.start_node(&["--read-node"])?;
    read_node.endpoint.run_sql("alter system set jit = off")?;
    primary.endpoint.run_sql("alter system reset geqo")?;
    promote_node(&database, &read_node)?;
    assert_eq!(read_node.endpoint.run_sql("show geqo; show jit")?, "on\noff");
    Ok(())
}

#[test]
fn reload_saves_a_large_file_that_the_configuration_names() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
    publish_snapshot(&primary)?;
    append_line(&primary, "rejected", &("# padding\n".repeat(120_000) + "contractor"))?;
    let rules = STRICT_RULES.replace("contractor", "@rejected");
    fs::write(primary.get_data_directory().join("pg_hba.conf"), rules)?;
    assert_eq!(
        primary.endpoint.run_sql("create role contractor login; select pg_reload_conf()")?,
        "t"
    );
    drop(primary);
    assert_error_contains(
        database.start_node(&[])?.endpoint.run_sql("\\connect - contractor"),
        "rejects",
    );
    Ok(())
}

#[test]
fn import_refuses_a_source_until_it_has_its_configuration() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let source = TemporaryServer::create(&installation, &[])?;
    for name in ["postgresql.conf", "pg_hba.conf"] {
        let path = source.data_directory.join(name);
        fs::remove_file(&path)?;
        assert_error_contains(Backup::open(&source.data_directory), &format!("has no {name}"));
        fs::write(path, "")?;
    }
    Backup::open(&source.data_directory)?;
    Ok(())
}

#[test]
fn database_without_access_rules_accepts_no_host() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (source, directory) = (TemporaryServer::create(&installation, &[])?, tempfile::tempdir()?);
    let backup = Backup::open(&source.data_directory)?;
    // Earlier releases imported such a source.
    fs::remove_file(source.data_directory.join("pg_hba.conf"))?;
    let layout = ClusterLayout::default();
    let cluster = LocalCluster::create(BINARY.as_ref(), directory.path(), &layout, |config| {
        backup.configure_cluster(config)
    })?;
    let runtime = tokio::runtime::Runtime::new()?;
    runtime.block_on(backup.upload(cluster.get_config()))?;
    cluster.start_all()?;
    runtime.block_on(cluster.wait_until_ready(TIMEOUT))?;
    let mut command = std::process::Command::new(BINARY);
    command.args(["postgres", "start", "--cluster"]).arg(cluster.get_config_path());
    let primary = NodeProcess::start(command, &installation)?;
    let rules = fs::read_to_string(primary.get_data_directory().join("pg_hba.conf"))?;
    assert!(!rules.contains("host"), "{rules}");
    Ok(())
}

#[test]
fn reload_fails_while_the_check_cannot_run_and_a_later_one_saves_the_edit() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    publish_snapshot(&primary)?;
    let pid_path = primary.endpoint.socket_directory.with_file_name("pid");
    let agent_id = Pid::from_raw(fs::read_to_string(pid_path)?.trim().parse()?);
    let limit = getrlimit(Resource::Nproc);
    prlimit(agent_id, Resource::Nproc, Rlimit { current: Some(1), ..limit })?;
    append_line(&primary, "postgresql.conf", "geqo = off")?;
    assert_eq!(primary.endpoint.run_sql("select pg_reload_conf()")?, "f");
    prlimit(agent_id, Resource::Nproc, limit)?;
    assert_eq!(primary.endpoint.run_sql("select pg_reload_conf()")?, "t");
    drop(primary);
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("show geqo")?, "off");
    Ok(())
}

#[test]
fn reload_returns_false_until_later_nodes_can_get_every_edit() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    for (libraries, expected) in [("absent", "f"), ("", "t")] {
        let settings = format!("geqo = off\nshared_preload_libraries = '{libraries}'");
        append_line(&primary, "postgresql.conf", &settings)?;
        assert_eq!(primary.endpoint.run_sql("select pg_reload_conf()")?, expected);
    }
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("show geqo")?, "off");
    Ok(())
}

#[test]
fn alter_system_switches_to_a_new_certificate_and_key() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    for name in ["server", "second", "third"] {
        // PostgreSQL runs the program, so that its account owns the key.
        primary.endpoint.run_sql(&format!(
            "copy (select where false) to program 'openssl req -new -x509 -nodes \
             -subj /CN=localhost -keyout {name}.key -out {name}.crt'"
        ))?;
    }
    primary.endpoint.run_sql(
        "alter system set ssl = on; select pg_reload_conf();
         alter system set ssl_cert_file = 'second.crt'; alter system set ssl_key_file = 'second.key';
         alter system set ssl_key_file = 'third.key'; alter system set jit = off",
    )?;
    let result = primary.endpoint.run_sql("alter system set ssl_ca_file = 'absent'");
    assert_error_contains(result, "no compute node would start");

    // A primary that starts between the two statements has the last valid pair, and the first change.
    let (primary, query) =
        (database.start_node(&[])?, "show ssl_cert_file; show ssl_key_file; show jit");
    assert_eq!(primary.endpoint.run_sql(query)?, "second.crt\nsecond.key\noff");
    primary
        .endpoint
        .run_sql("alter system set ssl_cert_file = 'third.crt'; select pg_reload_conf()")?;
    let primary = database.start_node(&[])?;
    assert_eq!(primary.endpoint.run_sql(query)?, "third.crt\nthird.key\noff");
    assert!(!primary.get_data_directory().join("surgepage.tls-fallback").exists());
    Ok(())
}
