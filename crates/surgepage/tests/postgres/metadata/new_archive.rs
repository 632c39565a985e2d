//! The database outlasts the loss or the replacement of its archive.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use nix::sys::signal::Signal;
use surgepage_archive::{PageDirectory, import_pages};
use surgepage_config::ClusterConfig;
use surgepage_format::{PAGE_SIZE, Position};
use surgepage_local_cluster::NodeId;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::{Installation, TemporaryServer};
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::metadata::{GetMetadata, ReadMetadataObject};

use super::slru_segments::UnreachableObject;
use super::{
    block_replica_copies, check_restored_primary, get_archive_directory, promote_node,
    publish_snapshot, run_cluster_command, save_record_after, shut_down_node,
    wait_until_restorable, write_random_file,
};
use crate::epochs::force_recovery;
use crate::harness::{TIMEOUT, TestDatabase, assert_error_contains, wait_until};

pub fn shorten_upload_interval(config: &mut ClusterConfig) {
    config.archive.as_mut().unwrap().upload_interval = Duration::from_millis(200);
}

/// Makes the replicas trim WAL that a slot or the newest snapshot needs.
fn limit_log_size(config: &mut ClusterConfig) {
    shorten_upload_interval(config);
    config.max_log_size = Some(bytesize::ByteSize::mib(256));
}

pub fn restart_nodes(database: &TestDatabase, are_replicas: bool) -> Result<()> {
    let cluster = &database.cluster;
    for node in cluster.list_nodes() {
        if matches!(node, NodeId::LogReplica(_)) == are_replicas {
            database.runtime.block_on(cluster.stop(node))?;
            cluster.start(node)?;
        }
    }
    Ok(())
}

fn lose_archive(database: &TestDatabase) -> Result<()> {
    let path = get_archive_directory(database);
    Ok(fs::rename(&path, path.with_extension(fastrand::u64(..).to_string()))?)
}

fn create_archive(database: &TestDatabase) -> Result<()> {
    wait_until("the archive is created", || {
        Ok(run_cluster_command(database, &["archive", "create"]).is_ok())
    })?;
    restart_nodes(database, false)
}

/// Changes the URL in the cluster's configuration file, and starts an archive there.
fn move_archive(database: &TestDatabase) -> Result<()> {
    let (path, old_url) = (database.cluster.get_config_path(), get_archive_directory(database));
    let old_url = old_url.display().to_string();
    fs::write(&path, fs::read_to_string(&path)?.replace(&old_url, &format!("{old_url}-new")))?;
    restart_nodes(database, true)?;
    create_archive(database)?;
    Ok(database.runtime.block_on(database.cluster.wait_until_ready(TIMEOUT))?)
}

pub fn write_until_trimmed(
    database: &TestDatabase,
    primary: &NodeProcess,
    position: Position,
) -> Result<()> {
    let client = database.cluster.create_client()?;
    let message = "select pg_logical_emit_message(false, '', repeat('x', 4000000), true)";
    wait_until("every replica has trimmed the position", || {
        primary.endpoint.run_sql(&format!("{message}; select pg_sleep(0.1)"))?;
        let replicas = database.runtime.block_on(client.get_cluster_status()).log_replicas;
        Ok(replicas
            .iter()
            .all(|node| node.status.as_ref().is_some_and(|log| log.trimmed > position)))
    })
}

#[test]
fn stopped_primary_gives_a_new_archive_its_files_and_unlogged_tables() -> Result<()> {
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    block_replica_copies(&database)?;
    let mut primary = database.start_node(&[])?;
    let expected = write_random_file(&primary, "root.crt", 200_000)?;
    primary.endpoint.run_sql(
        "create unlogged table t as select generate_series(1, 50000); alter system set jit = off",
    )?;
    shut_down_node(&mut primary)?;
    lose_archive(&database)?;
    assert!(primary.restart(database.create_command("start")).is_err());
    create_archive(&database)?;
    let refusal = database.start_node(&[]);
    primary.restart(database.create_command("start"))?;
    assert_error_contains(refusal, "in the directory of the last one");
    shut_down_node(&mut primary)?;
    let primary = database.start_node(&[])?;
    assert_eq!(primary.endpoint.run_sql("select count(*) from t; show jit")?, "50000\noff");
    assert!(fs::read(primary.get_data_directory().join("root.crt"))? == expected);
    Ok(())
}

/// Like a branch that is deleted and created again, the import is another cluster with the same id.
#[test]
fn primary_writes_nothing_into_an_archive_that_its_log_refuses() -> Result<()> {
    const OBSERVATION_DURATION: Duration = Duration::from_secs(8);
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let (path, directory) = (get_archive_directory(&database), tempfile::tempdir()?);
    fs::write(directory.path().join("1"), [7; PAGE_SIZE])?;
    let (mut config, next_path) =
        (database.cluster.get_config().clone(), path.with_extension("next"));
    config.archive.as_mut().unwrap().url += ".next";
    let pages = Arc::new(PageDirectory::open(directory.path())?);
    database.runtime.block_on(import_pages(&config, pages))?;
    primary.endpoint.run_sql("alter system set jit = off")?;
    lose_archive(&database)?;
    fs::rename(next_path, &path)?;
    std::thread::sleep(OBSERVATION_DURATION);
    assert!(!path.join("objects/postgres").exists());
    Ok(())
}

#[test]
fn crashed_primary_has_the_wal_that_the_log_has_trimmed() -> Result<()> {
    let Some(database) = TestDatabase::create(limit_log_size)? else { return Ok(()) };
    let options = ["-cwal_level=logical", "-ccheckpoint_timeout=1h", "-cmax_wal_size=10GB"];
    let mut primary = database.start_node(&options)?;
    let script =
        "create table t (n int); select pg_create_logical_replication_slot('s', 'test_decoding');
                  insert into t values (1)";
    let position = save_record_after(&primary, script)?;
    write_until_trimmed(&database, &primary, position)?;
    wait_until("the replicas warn", || {
        Ok(run_cluster_command(&database, &["status", "--json"])?
            .contains("metadata_copy_incomplete"))
    })?;
    primary.endpoint.run_sql("insert into t values (2)")?;
    primary.send_signal(Signal::SIGKILL);
    lose_archive(&database)?;
    create_archive(&database)?;
    let mut command = database.create_command("start");
    command.args(options);
    primary.restart(command)?;
    publish_snapshot(&primary)?;
    let script = "table t; select count(*) from pg_logical_slot_get_changes('s', null, null)
                  where data like 'table%'";
    assert_eq!(database.start_node(&options)?.endpoint.run_sql(script)?, "1\n2\n2");
    Ok(())
}

#[test]
fn primary_has_the_wal_of_its_slots_once_it_is_ready() -> Result<()> {
    let Some(database) = TestDatabase::create(limit_log_size)? else { return Ok(()) };
    let mut first = database.start_node(&[])?;
    let script = "alter system set wal_level = logical; create table t (n int)";
    first.endpoint.run_sql(script)?;
    shut_down_node(&mut first)?;
    first.restart(database.create_command("start"))?;
    let script =
        "select pg_create_logical_replication_slot('s', 'test_decoding'); insert into t values (1)";
    write_until_trimmed(&database, &first, save_record_after(&first, script)?)?;
    shut_down_node(&mut first)?;
    let mut second = database.start_node(&[])?;
    second.send_signal(Signal::SIGKILL);
    lose_archive(&database)?;
    create_archive(&database)?;
    second.restart(database.create_command("start"))?;
    let query = "select count(*) from pg_logical_slot_get_changes('s', null, null) where data like 'table%'";
    assert_eq!(second.endpoint.run_sql(query)?, "1");
    Ok(())
}

#[test]
fn promotion_returns_only_after_the_node_has_copied_the_wal_of_its_slots() -> Result<()> {
    let Some(database) = TestDatabase::create(limit_log_size)? else { return Ok(()) };
    let mut first = database.start_node(&["-cwal_level=logical"])?;
    first.endpoint.run_sql("select pg_create_logical_replication_slot('s', 'test_decoding')")?;
    let archive_next_segment = || {
        let position = save_record_after(&first, "select pg_switch_wal()")?;
        wait_until_restorable(&database, position).map(|()| position)
    };
    archive_next_segment()?;
    archive_next_segment()?;
    let position = archive_next_segment()?;
    write_until_trimmed(&database, &first, archive_next_segment()?)?;
    shut_down_node(&mut first)?;
    // A replica also keeps recent WAL in memory.
    restart_nodes(&database, true)?;
    database.runtime.block_on(database.cluster.wait_until_ready(TIMEOUT))?;
    // This object holds up the copy two segments after the slot's. A name starts with the end.
    let directory = get_archive_directory(&database).join("log/000000000");
    let paths = directory.read_dir()?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<Result<Vec<_>>>()?;
    paths.retain(|path| *path >= directory.join(format!("{:016x}", position.0)));
    let outage = UnreachableObject::new(paths.iter().min().expect("the WAL is archived"))?;
    let mut second = database.start_node(&["--read-node", "-cwal_level=logical"])?;
    std::thread::scope(|scope| {
        let outage = outage;
        let promotion = scope.spawn(|| promote_node(&database, &second));
        wait_until("the copy is retried", || {
            let failure_count = second.read_log().matches("os error 6").count();
            Ok(failure_count > 1 || promotion.is_finished())
        })?;
        assert!(!promotion.is_finished(), "{:?}", promotion.join());
        second.endpoint.run_sql("create table t as select 7")?;
        drop(outage);
        promotion.join().unwrap()
    })?;
    second.send_signal(Signal::SIGKILL);
    second.wait_for_exit()?;
    lose_archive(&database)?;
    create_archive(&database)?;
    let mut command = database.create_command("start");
    command.arg("-cwal_level=logical");
    second.restart(command)?;
    let query = "select count(*) from pg_logical_slot_get_changes('s', null, null) where data like 'table%'";
    assert_eq!(second.endpoint.run_sql(query)?, "1");
    Ok(())
}

#[test]
fn earlier_primary_keeps_its_files_and_starts_only_with_accepted_loss() -> Result<()> {
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    block_replica_copies(&database)?;
    let mut first = database.start_node(&[])?;
    shut_down_node(&mut first)?;
    let script = "create table t as select 7; alter system set jit = off";
    database.start_node(&[])?.endpoint.run_sql(script)?;
    lose_archive(&database)?;
    create_archive(&database)?;
    let refusal = first.restart(database.create_command("start"));
    assert!(first.get_data_directory().join("global/pg_control").exists());
    assert_error_contains(refusal, "may be older than the last primary's");
    let mut command = database.create_command("start");
    command.arg("--accept-outdated-metadata");
    first.restart(command)?;
    assert_eq!(first.endpoint.run_sql("table t")?, "7");
    Ok(())
}

#[test]
fn running_nodes_fill_and_use_the_replacement_of_a_lost_archive() -> Result<()> {
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
    let read_node = database.start_node(&["--read-node"])?;
    let expected = write_random_file(&primary, "root.crt", 200_000)?;
    publish_snapshot(&primary)?;
    lose_archive(&database)?;
    // The only checkpoint that the new archive gets precedes it.
    primary.endpoint.run_sql("checkpoint; create table t as select 7")?;
    create_archive(&database)?;
    wait_until_restorable(&database, save_record_after(&primary, "")?)?;
    let check_node = |node: &NodeProcess| {
        assert_eq!(node.endpoint.run_sql("table t")?, "7");
        assert!(fs::read(node.get_data_directory().join("root.crt"))? == expected);
        Ok(())
    };
    check_restored_primary(&database, save_record_after(&primary, "")?, check_node)?;
    drop(primary);
    promote_node(&database, &read_node)?;
    check_node(&read_node)
}

#[test]
fn running_nodes_follow_a_new_url_and_one_with_the_old_url_cannot_take_over() -> Result<()> {
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let read_node = database.start_node(&["--read-node"])?;
    let old_config_path = database.cluster.get_config_path().with_file_name("old.toml");
    fs::copy(database.cluster.get_config_path(), &old_config_path)?;
    move_archive(&database)?;
    wait_until_restorable(&database, save_record_after(&primary, "create table t as select 7")?)?;
    primary.endpoint.run_sql("alter system set jit = off")?;
    drop(primary);
    let mut command = std::process::Command::new(crate::harness::BINARY);
    command.args(["postgres", "start", "--cluster"]).arg(old_config_path);
    let refusal = NodeProcess::start(command, &database.installation);
    assert_error_contains(refusal, "but the log replicas use");
    lose_archive(&database)?;
    promote_node(&database, &read_node)?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t; show jit")?, "7\noff");
    Ok(())
}

#[test]
fn first_primary_starts_after_the_loss_of_the_archive() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut source = TemporaryServer::start_new(&installation, &["jit = off"])?;
    source.endpoint.run_sql("create unlogged table t as select generate_series(1, 50000)")?;
    source.stop()?;
    let database = TestDatabase::import(&source, shorten_upload_interval)?;
    lose_archive(&database)?;
    create_archive(&database)?;
    let rows = database.start_node(&[])?.endpoint.run_sql("select count(*) from t; show jit")?;
    assert_eq!(rows, "50000\noff");
    Ok(())
}

#[test]
fn untrimmed_log_outlasts_the_archive_and_every_directory() -> Result<()> {
    check_start_from_untrimmed_log(false)
}

#[test]
fn untrimmed_log_that_names_a_snapshot_needs_no_end_of_a_stream() -> Result<()> {
    check_start_from_untrimmed_log(true)
}

fn check_start_from_untrimmed_log(waits_for_snapshot: bool) -> Result<()> {
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    block_replica_copies(&database)?;
    let client = database.cluster.create_client()?.with_timeout(TIMEOUT);
    let has_logged_snapshot = || {
        let record = database.runtime.block_on(client.call_leader(&GetMetadata {}))?;
        Ok(record.is_some_and(|record| !record.snapshots.is_empty()))
    };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create table t as select 7")?;
    // Otherwise the primary usually ends before its first snapshot.
    if waits_for_snapshot {
        wait_until("the log names a snapshot", has_logged_snapshot)?;
    }
    drop(primary);
    lose_archive(&database)?;
    create_archive(&database)?;
    assert_error_contains(database.start_node(&[]), "--accept-outdated-metadata");
    if has_logged_snapshot()? {
        let primary = database.start_node(&["--accept-outdated-metadata"])?;
        assert_eq!(primary.endpoint.run_sql("table t")?, "7");
        return Ok(());
    }
    // Nothing tells the WAL of a compute node from that of an interrupted stream.
    assert_error_contains(database.start_node(&["--accept-outdated-metadata"]), "end-stream");
    run_cluster_command(&database, &["postgres", "end-stream", "--accept-loss"])?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "7");
    Ok(())
}

#[test]
fn trimmed_log_outlasts_the_archive_and_every_directory() -> Result<()> {
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    let replicas = &database.cluster.get_config().log_replicas;
    let has_mirror =
        || replicas.iter().any(|replica| replica.data_directory.join("mirror").exists());
    assert!(has_mirror());
    let primary = database.start_node(&["-ccheckpoint_timeout=1h", "-cmax_wal_size=10GB"])?;
    let expected_file = write_random_file(&primary, "root.crt", 200_000)?;
    let write_segments = || {
        let message = "select pg_logical_emit_message(false, '', repeat('x', 4000000), true)";
        save_record_after(&primary, &format!("{message} from generate_series(1, 20)"))
    };
    primary.endpoint.run_sql("create table t as select 7")?;
    wait_until("the replicas delete the import's metadata", || {
        write_segments().and_then(|_| publish_snapshot(&primary)).map(|()| !has_mirror())
    })?;
    // The replicas would trim this WAL once it is archived.
    primary.endpoint.run_sql("insert into t values (8); alter system set jit = off")?;
    wait_until_restorable(&database, write_segments()?)?;
    primary.endpoint.run_sql("select pg_create_physical_replication_slot('s', true)")?;
    drop(primary);
    lose_archive(&database)?;
    create_archive(&database)?;
    let check_node = |node: &NodeProcess| {
        assert_eq!(node.endpoint.run_sql("table t; show jit")?, "7\n8\noff");
        assert!(fs::read(node.get_data_directory().join("root.crt"))? == expected_file);
        Ok(())
    };
    let primary = database.start_node(&[])?;
    check_node(&primary)?;
    assert_eq!(primary.endpoint.run_sql("select slot_name from pg_replication_slots")?, "s");
    // The new archive restores no position before its last shard's first snapshot.
    wait_until_restorable(&database, save_record_after(&primary, "")?)?;
    publish_snapshot(&primary)?;
    check_restored_primary(&database, save_record_after(&primary, "")?, check_node)
}

#[test]
fn replicas_that_are_wiped_in_turn_after_a_lost_archive_keep_the_database() -> Result<()> {
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    let (cluster, primary) = (&database.cluster, database.start_node(&[])?);
    let replicas = &cluster.get_config().log_replicas;
    primary.endpoint.run_sql("create table t as select 7")?;
    let message = "select pg_logical_emit_message(false, '', repeat('x', 4000000), true)";
    wait_until("the replicas delete the import's metadata", || {
        primary.endpoint.run_sql(&format!("{message} from generate_series(1, 10)"))?;
        publish_snapshot(&primary)?;
        Ok(replicas.iter().all(|replica| !replica.data_directory.join("mirror").exists()))
    })?;
    drop(primary);
    let client = cluster.create_client()?.with_timeout(TIMEOUT);
    let wait_for_copies = |id| {
        wait_until("the replica has every object", || {
            let record = database.runtime.block_on(client.call_leader(&GetMetadata {}))?.unwrap();
            Ok(record.iterate_objects().all(|name| {
                let request = ReadMetadataObject { name: name.clone() };
                matches!(database.runtime.block_on(client.call_replica(id, &request)), Ok(Some(_)))
            }))
        })
    };
    replicas.iter().try_for_each(|replica| wait_for_copies(replica.id))?;
    lose_archive(&database)?;
    for replica in replicas {
        let node = NodeId::LogReplica(replica.id);
        cluster.kill(node);
        cluster.wipe(node)?;
        cluster.start(node)?;
        wait_until("the replica has caught up", || {
            let call = client.call_replica(replica.id, &GetReplicaStatus {});
            let status = database.runtime.block_on(call);
            Ok(status.is_ok_and(|status| status.is_current && !status.is_recovering))
        })?;
        wait_for_copies(replica.id)?;
    }
    create_archive(&database)?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "7");
    Ok(())
}

fn lose_log_majority_and_archive(database: &TestDatabase) -> Result<()> {
    force_recovery(database)?;
    database.runtime.block_on(database.cluster.wait_until_ready(TIMEOUT))?;
    lose_archive(database)?;
    create_archive(database)
}

#[test]
fn primary_starts_after_a_forced_recovery_and_the_loss_of_the_archive() -> Result<()> {
    check_start_in_next_epoch(Signal::SIGTERM, "7\n8\noff")
}

#[test]
fn crashed_primary_starts_after_a_forced_recovery_and_the_loss_of_the_archive() -> Result<()> {
    check_start_in_next_epoch(Signal::SIGKILL, "7\noff")
}

fn check_start_in_next_epoch(signal: Signal, expected: &str) -> Result<()> {
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql(
        "alter system set jit = off; select pg_create_physical_replication_slot('s', true);
             create unlogged table u as select 8; create table t as select 7",
    )?;
    primary.send_signal(signal);
    assert_eq!(primary.wait_for_exit()?.success(), signal == Signal::SIGTERM);
    lose_log_majority_and_archive(&database)?;
    primary.restart(database.create_command("start"))?;
    let query = "table t; table u; show jit; select slot_name from pg_replication_slots";
    assert_eq!(primary.endpoint.run_sql(query)?, expected);
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t; show jit")?, "7\noff");
    Ok(())
}

#[test]
fn earlier_primary_is_outdated_after_a_forced_recovery_although_it_has_the_wal() -> Result<()> {
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    let mut first = database.start_node(&[])?;
    shut_down_node(&mut first)?;
    database.start_node(&[])?.endpoint.run_sql("create table t as select 7")?;
    let create_command = |option| {
        let mut command = database.create_command("start");
        command.arg(option);
        command
    };
    first.restart(create_command("--read-node"))?;
    shut_down_node(&mut first)?;
    lose_log_majority_and_archive(&database)?;
    block_replica_copies(&database)?;
    let refusal = first.restart(database.create_command("start"));
    assert_error_contains(refusal, "may be older than the last primary's");
    first.restart(create_command("--accept-outdated-metadata"))?;
    assert_eq!(first.endpoint.run_sql("table t")?, "7");
    Ok(())
}

#[test]
fn shutdown_that_waits_for_a_lost_archive_ends_in_the_new_one() -> Result<()> {
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create unlogged table t as select generate_series(1, 1000)")?;
    lose_archive(&database)?;
    primary.send_signal(Signal::SIGTERM);
    wait_until("the shutdown waits for the archive", || {
        Ok(primary.read_log().contains("cannot archive the shutdown"))
    })?;
    create_archive(&database)?;
    wait_until("the node has opened the new archive", || {
        Ok(primary.read_log().contains("opened the archive again"))
    })?;
    assert!(primary.wait_for_exit()?.success());
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("select count(*) from t")?, "1000");
    Ok(())
}
