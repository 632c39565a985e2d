//! Each setting works as on stock PostgreSQL, or the node says that it does not.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::thread;

use anyhow::Result;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::harness::{Session, TestDatabase, assert_error_contains, wait_until, wait_until_true};

fn import_with_settings(settings: &[&str]) -> Result<Option<TestDatabase>> {
    let Some(installation) = Installation::find_for_test() else { return Ok(None) };
    let server = TemporaryServer::create(&installation, &[])?;
    server.append_settings(settings)?;
    let rules = "local all intern reject\nlocal all all trust\n";
    std::fs::write(server.data_directory.join("strict_hba.conf"), rules)?;
    TestDatabase::import(&server, |_| {}).map(Some)
}

fn reload_with_line(node: &NodeProcess, line: &str) -> Result<()> {
    let path = node.get_data_directory().join("postgresql.conf");
    writeln!(std::fs::File::options().append(true).open(path)?, "{line}")?;
    Ok(node.endpoint.run_sql("select pg_reload_conf()").map(drop)?)
}

#[test]
fn commits_wait_for_a_synchronous_standby_other_than_the_cluster() -> Result<()> {
    let Some(database) = import_with_settings(&["synchronous_standby_names = 'surgepage'"])? else {
        return Ok(());
    };
    let primary = database.start_node(&[])?;
    let endpoint = &primary.endpoint;
    endpoint.run_sql("create table t (n int)")?;
    reload_with_line(&primary, "work_mem = 5MB")?;
    wait_until_true(endpoint, "select current_setting('work_mem') = '5MB'")?;
    endpoint.run_sql("insert into t values (1)")?;

    let mut standby = endpoint.take_base_backup(&["--write-recovery-conf"])?;
    standby.append_settings(&["cluster_name = dr_site"])?;
    let set_names = |names| {
        endpoint.run_sql(&format!(
            "alter system set synchronous_standby_names = '{names}'; select pg_reload_conf()"
        ))
    };
    set_names("dr_site")?;
    // The checkpointer applies the setting, before it starts the next checkpoint.
    wait_until_true(endpoint, "select current_setting('synchronous_standby_names') = 'dr_site'")?;
    let mut session = Session::connect(endpoint)?;
    session.run_sql("checkpoint; set synchronous_commit = remote_apply")?;
    let commit = thread::spawn(move || session.run_sql("insert into t values (2)"));
    wait_until_true(endpoint, "select true from pg_stat_activity where wait_event = 'SyncRep'")?;
    standby.start()?;
    commit.join().unwrap()?;
    assert_eq!(standby.endpoint.run_sql("select sum(n) from t")?, "3");
    assert_error_contains(set_names("ANY 2 (surgepage, dr_site)"), "list only the other standbys");
    Ok(())
}

#[test]
fn unsupported_settings_are_refused_at_start_in_alter_system_and_at_reload() -> Result<()> {
    let settings = ["archive_mode = on", "hba_file = 'strict_hba.conf'"];
    let Some(database) = import_with_settings(&settings)? else { return Ok(()) };
    assert_error_contains(database.start_node(&[]), "does not support archive_mode = 'on'");
    let primary = database.start_node(&["-carchive_mode=off"])?;
    let endpoint = &primary.endpoint;
    let result = endpoint.run_sql("create user intern;\n\\connect postgres intern");
    assert_error_contains(result, "rejects connection");

    for (option, expected) in [
        ("-crecovery_target_lsn=0/3000000", "does not support recovery_target_lsn"),
        ("-cmax_worker_processes=2", "does not support max_worker_processes"),
        ("-cListen-Addresses=*", "listen_addresses cannot be overridden"),
        ("-chba_file=missing.conf", "could not load"),
        ("-cunix_socket_directories=missing", "could not create"),
    ] {
        assert_error_contains(database.start_node(&["-carchive_mode=off", option]), expected);
    }
    endpoint.run_sql("create table is_not_fenced (); alter system set fsync = true")?;
    for assignment in [
        "archive_mode = 'always'",
        "fsync = 'off'",
        "port = '5999'",
        "primary_conninfo = 'dbname=other'",
        "recovery_target_name = 'name'",
        "restore_command = 'false'",
        "wal_receiver_timeout = '5'",
    ] {
        let result = endpoint.run_sql(&format!("alter system set {assignment}"));
        assert_error_contains(result, &format!("does not support {assignment}"));
    }
    reload_with_line(&primary, "wal_sync_method = open_sync")?;
    let expected = "does not support wal_sync_method = 'open_sync'";
    wait_until("the reload is refused", || Ok(primary.read_log().contains(expected)))?;
    let script = "set debug_parallel_query = on; select current_setting('wal_sync_method')";
    assert_eq!(endpoint.run_sql(script)?, "fdatasync");
    Ok(())
}

#[test]
fn read_node_follows_despite_recovery_settings_and_libpq_variables() -> Result<()> {
    let settings = [
        "recovery_target_time = '2020-01-01 00:00:00+00'",
        "archive_cleanup_command = 'touch cleanup-ran'",
    ];
    let Some(database) = import_with_settings(&settings)? else { return Ok(()) };
    let start_node = |arguments: &[&str]| {
        let mut command = database.create_command("start");
        command.args(arguments).envs([
            ("PGCHANNELBINDING", "require"),
            ("PGREQUIREAUTH", "scram-sha-256"),
            ("PGSERVICE", "undefined"),
            ("PGSSLMODE", "require"),
            ("PGSSLROOTCERT", "system"),
            ("PGTARGETSESSIONATTRS", "read-write"),
        ]);
        NodeProcess::start(command, &database.installation)
    };
    let read_node = start_node(&["--read-node"])?;
    let query = "select count(*) from pg_stat_wal_receiver where status = 'streaming'";
    assert_eq!(read_node.endpoint.run_sql(query)?, "1", "{}", read_node.read_log());
    // Subscriptions and foreign servers still get the variables.
    let script = "create extension dblink; select dblink_connect('')";
    assert_error_contains(start_node(&[])?.endpoint.run_sql(script), "service \"undefined\"");
    assert!(read_node.read_log().contains("does not support recovery_target_time"));
    assert_error_contains(read_node.endpoint.run_sql("select pg_promote()"), "postgres promote");
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create table t as select 1; checkpoint")?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    assert_eq!(read_node.endpoint.run_sql("checkpoint; select * from t")?, "1");
    assert!(!read_node.get_data_directory().join("cleanup-ran").exists());
    Ok(())
}

#[test]
fn read_node_is_not_ready_while_its_wal_receiver_cannot_start() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let arguments = ["--read-node", "--timeout=10s", "-cdynamic_library_path=/missing"];
    assert_error_contains(database.start_node(&arguments), "did not start within 10s");
    Ok(())
}

#[test]
fn node_applies_the_stored_access_rules_although_the_configuration_names_its_machines() -> Result<()>
{
    // As on Debian, where the package has installed other rules at that path.
    let machine_directory = tempfile::tempdir()?;
    std::fs::set_permissions(&machine_directory, PermissionsExt::from_mode(0o755))?;
    let machine_path = machine_directory.path().join("strict_hba.conf");
    std::fs::write(&machine_path, "local all all trust\n")?;
    let hba_setting = format!("hba_file = '{}'", machine_path.display());
    if let Some(result) = import_with_settings(&[&hba_setting]).transpose() {
        assert_error_contains(result, "sets hba_file to a file of one machine");
    }
    // Release 0.3.0 imported such settings, and an import still does not read included files.
    let include_path = machine_directory.path().join("paths.conf");
    std::fs::write(
        &include_path,
        format!("{hba_setting}\nident_file = '/nonexistent/pg_ident.conf'"),
    )?;
    let include = format!("include '{}'", include_path.display());
    let Some(database) = import_with_settings(&[&include])? else { return Ok(()) };
    assert_error_contains(database.start_node(&[]), "differs from the database's strict_hba.conf");
    let moved_path = machine_path.with_extension("moved");
    std::fs::rename(&machine_path, &moved_path)?;
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create user intern")?;
    let read_node = database.start_node(&["--read-node"])?;
    for node in [&primary, &read_node] {
        assert_error_contains(
            node.endpoint.run_sql("\\connect postgres intern"),
            "rejects connection",
        );
        assert!(node.read_log().contains("is overridden: surgepage does not support hba_file"));
    }
    let result = primary.endpoint.run_sql("alter system set hba_file = '../pg_hba.conf'");
    assert_error_contains(result, "use a relative path inside the data directory");
    // The overridden values make no other edit invalid.
    reload_with_line(&primary, "work_mem = 5MB")?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("show work_mem")?, "5MB");

    std::fs::rename(&moved_path, &machine_path)?;
    let node = database.start_node(&[&format!("-chba_file={}", machine_path.display())])?;
    node.endpoint.run_sql("\\connect postgres intern")?;
    Ok(())
}
