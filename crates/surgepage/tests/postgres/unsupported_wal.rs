//! WAL that page servers cannot replay never stops a streamed primary, and never gives wrong rows.

use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use bytes::BytesMut;
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_format::{PageId, Position};
use surgepage_postgres::RelationFile;
use surgepage_postgres_process::{Installation, TemporaryServer, run_command};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::page_server::GetFileSize;
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::message::GetPages;
use surgepage_protocol::shard::ShardId;
use surgepage_transport::{Connector, Endpoint};

use crate::harness::{
    BINARY, ChildGuard, TIMEOUT, TestDatabase, assert_error_contains, compile_extension,
    run_amcheck, wait_until_true,
};
use crate::stream::{create_stream_command, take_backup_for_stream};
use crate::takeover::promote_node;

/// An extension that registers resource manager 128, and whose `write_record` writes a record of it.
const EXTENSION_SOURCE: &str = r#"
void RegisterCustomRmgr(int, void *), XLogBeginInsert(void), XLogInsert(int, int);
void _PG_init(void) { static void *manager[8] = {"example"}; RegisterCustomRmgr(128, manager); }
int *pg_finfo_write_record(void) { static int version = 1; return &version; }
long write_record(void) { XLogBeginInsert(); XLogInsert(128, 0); return 0; }
"#;

fn start_stream(primary: &TemporaryServer) -> Result<(TestDatabase, ChildGuard)> {
    let backup = take_backup_for_stream(&primary.endpoint)?;
    let database = TestDatabase::import(&backup, |_| {})?;
    let mut command = create_stream_command(&database, &primary.endpoint);
    Ok((database, ChildGuard::spawn(command.stderr(Stdio::null()))?))
}

/// Runs `script`, and waits for the confirmation that a synchronous commit would wait for.
fn run_confirmed_sql(primary: &TemporaryServer, script: &str) -> Result<()> {
    primary.endpoint.run_sql(script)?;
    let lsn = primary.endpoint.run_sql("select pg_logical_emit_message(true, '', '')")?;
    wait_until_true(
        &primary.endpoint,
        &format!("select flush_lsn >= '{lsn}' from pg_stat_replication"),
    )
}

/// Asks each worker and archive reader for the absent `page_id`, its file's size, and a page that is
/// truly unwritten, as a client does that knows no marker.
async fn check_protocol_replies(
    config: &ClusterConfig,
    page_id: PageId,
    position: Position,
) -> Result<()> {
    let map = Client::new(config)?.get_shard_map().await?;
    let unwritten_id = RelationFile::parse_path("base/5/4000000").unwrap().0.get_page_id(0);
    let send_request = async |endpoint: Endpoint, encode: &dyn Fn(&mut BytesMut)| loop {
        let address = config.find_node(endpoint.get_node().unwrap()).unwrap().address;
        let mut connection = Connector::new(config)?.connect(address, endpoint).await?;
        connection.sender.send(encode);
        let frame = connection.reader.read_frame().await?;
        if frame.kind != FrameKind::Error {
            return anyhow::Ok(Ok(frame.body));
        }
        match frame.parse_json::<ServiceError>()? {
            error if error.is_retryable() => tokio::time::sleep(Duration::from_millis(50)).await,
            error => return Ok(Err(error)),
        }
    };
    for (page_id, is_absent) in [(page_id, true), (unwritten_id, false)] {
        let (page_ids, epoch) = (&[page_id.to_bytes()], ANY_EPOCH);
        let pages = GetPages { position, epoch, wait_timeout: TIMEOUT, page_ids };
        let size =
            GetFileSize { file: page_id.file, position, epoch, shard_map_version: map.version };
        let copies = &map.shards[ShardId::for_page(page_id, config.shard_count).0 as usize].serving;
        let list_endpoints = |&worker| [Endpoint::Worker(worker), Endpoint::ArchiveReader(worker)];
        for endpoint in copies.iter().flat_map(list_endpoints) {
            let page =
                send_request(endpoint, &|output| pages.encode_as(FrameKind::GetPages, output, 1))
                    .await?;
            let size = send_request(endpoint, &|output| size.encode(output, 1)).await?;
            if is_absent {
                [page, size]
                    .into_iter()
                    .for_each(|reply| assert_error_contains(reply, "FILE_COPY"));
            } else {
                assert_eq!((&page?[..], &size?[..]), (&b""[..], &b"0"[..]), "{endpoint:?}");
            }
        }
    }
    Ok(())
}

fn check_readers_refuse_copy(database: &TestDatabase, primary: &TemporaryServer) -> Result<()> {
    let path = primary
        .endpoint
        .run_sql("\\connect copied\n select pg_relation_filepath('pg_am_oid_index')")?;
    let page_id = RelationFile::parse_path(&path).unwrap().0.get_page_id(0);
    database.runtime.block_on(async {
        let client = Client::new(database.cluster.get_config())?;
        let position = client.get_saved_position().await?;
        assert_error_contains(client.get_page(page_id, position).await, "FILE_COPY");
        assert_error_contains(client.get_pages(&[page_id], position).await, "FILE_COPY");
        assert_error_contains(client.get_file_size(page_id.file, position).await, "FILE_COPY");
        check_protocol_replies(database.cluster.get_config(), page_id, position).await
    })?;
    let output_directory = tempfile::tempdir()?;
    let mut command = Command::new(BINARY);
    command.args(["export", "--cluster"]).arg(database.cluster.get_config_path());
    let result = run_command(command.arg("--output").arg(output_directory.path()));
    assert_error_contains(result, "FILE_COPY");
    Ok(())
}

#[test]
fn file_copy_on_a_streamed_primary_affects_only_the_copy() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let primary = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    let (database, _stream) = start_stream(&primary)?;
    let read_node = database.start_node(&["--read-node"])?;
    run_confirmed_sql(&primary, "create database copied strategy file_copy")?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    assert!(read_node.endpoint.take_base_backup(&[]).is_err());
    assert!(read_node.read_log().contains("copied_without_wal"));
    check_readers_refuse_copy(&database, &primary)?;
    primary.endpoint.run_sql("alter system set full_page_writes = off; select pg_reload_conf()")?;
    wait_until_true(
        &primary.endpoint,
        "checkpoint; select not full_page_writes from pg_control_checkpoint()",
    )?;
    run_confirmed_sql(
        &primary,
        "\\connect copied
         create table u as select generate_series(1, 9000) n; vacuum analyze;
         delete from u where n > 1; vacuum u;
         \\connect postgres
         create table t as select 1",
    )?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    for node in [&read_node, &database.start_node(&["--read-node"])?] {
        assert_eq!(node.endpoint.run_sql("select * from t")?, "1");
        assert_error_contains(node.endpoint.run_sql("\\connect copied"), "FILE_COPY");
    }
    assert_error_contains(database.start_node(&[]), "FILE_COPY");
    assert_error_contains(promote_node(&database, &read_node), "FILE_COPY");

    run_confirmed_sql(&primary, "create database logged template copied; drop database copied")?;
    crate::stream_end::end_stream(&database, "--accept-loss")?;
    promote_node(&database, &read_node)?;
    let new_primary = database.start_node(&[])?;
    assert_eq!(new_primary.endpoint.run_sql("\\connect logged\nselect * from u")?, "1");
    run_amcheck(&new_primary.endpoint)
}

#[test]
fn get_page_refuses_a_directory_that_was_copied_without_wal() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let settings = ["fsync = off", "allow_in_place_tablespaces = on"];
    let primary = TemporaryServer::start_new(&installation, &settings)?;
    let (database, _stream) = start_stream(&primary)?;
    let find_relation = |name: &str| {
        primary.endpoint.run_sql(&format!("\\connect {name}\nselect pg_relation_filepath('pg_am')"))
    };
    let get_page = |relation: &str, options: &[&str]| {
        let mut command = Command::new(BINARY);
        command.args(["get-page", "--block=0", "--relation", relation]).args(options);
        run_command(command.arg("--cluster").arg(database.cluster.get_config_path()))
    };
    run_confirmed_sql(
        &primary,
        "create database copied strategy file_copy; create database moved",
    )?;
    let (copied, original) = (find_relation("copied")?, find_relation("moved")?);
    assert_error_contains(get_page(&copied, &[]), "FILE_COPY");
    let lsn = primary.endpoint.run_sql("select pg_logical_emit_message(true, '', '')")?;

    run_confirmed_sql(
        &primary,
        "drop database copied; create tablespace other location '';
         alter database moved set tablespace other",
    )?;
    assert_error_contains(get_page(&find_relation("moved")?, &[]), "SET TABLESPACE");
    assert!(get_page(&original, &["--lsn", &lsn])?.contains("heap"));
    assert!(get_page(&copied, &[])?.contains("is unwritten"));
    Ok(())
}

#[test]
fn custom_resource_manager_is_refused_on_a_node_and_does_not_stop_a_stream() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut primary = TemporaryServer::create(&installation, &[])?;
    let library = compile_extension(primary.directory.path(), EXTENSION_SOURCE)?;
    primary
        .append_settings(&["fsync = off", &format!("shared_preload_libraries = '{library}'")])?;
    primary.start()?;
    let (database, _stream) = start_stream(&primary)?;
    let result = database.start_node(&[&format!("-cshared_preload_libraries={library}")]);
    assert_error_contains(result, "does not support the custom resource manager example");

    run_confirmed_sql(
        &primary,
        &format!(
            "create function write_record() returns void language c as '{library}'; select write_record()"
        ),
    )?;
    assert_error_contains(database.start_node(&[]), "custom resource manager");
    run_confirmed_sql(&primary, "create table is_not_fenced ()")
}
