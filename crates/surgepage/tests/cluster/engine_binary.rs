//! The nodes and commands of a binary that registers its own record format.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::Arc;

use surgepage_client::PageId;
use surgepage_format::native::NativeFormat;
use surgepage_local_cluster::{ClusterLayout, LocalCluster, NodeId};
use surgepage_protocol::ReplicaId;

use crate::harness::{BINARY, TIMEOUT, create_directory, encode_write, wait_until};

const TEST_NAME: &str = "engine_binary::engine_restores_exports_and_verifies_its_archive";

/// With this variable, which has one argument on each line, the test is the engine's `main`.
const ARGUMENTS_VARIABLE: &str = "SURGEPAGE_TEST_ENGINE_ARGUMENTS";

/// Creates a script that runs this test program as the engine.
fn create_engine(directory: &Path) -> PathBuf {
    let (path, program) = (directory.join("engine"), std::env::current_exe().unwrap());
    let script = format!(
        "#!/bin/sh\nexport {ARGUMENTS_VARIABLE}=\"$(printf '%s\\n' engine \"$@\")\"\n\
         exec '{}' --exact {TEST_NAME} --nocapture\n",
        program.display()
    );
    // A descriptor of this process could leak into another test's child, and cause ETXTBSY.
    let write_script = r#"printf %s "$1" > "$2" && chmod +x "$2""#;
    let status = Command::new("sh").args(["-c", write_script, "sh", &script]).arg(&path).status();
    assert!(status.unwrap().success());
    path
}

/// Returns the standard error of a command that fails.
fn run_program(program: &Path, cluster: &LocalCluster, arguments: &[&str]) -> Result<(), String> {
    let mut command = Command::new(program);
    let output = command.args(arguments).arg("--cluster").arg(cluster.get_config_path()).output();
    let output = output.unwrap();
    output.status.success().then_some(()).ok_or(String::from_utf8_lossy(&output.stderr).into())
}

#[test]
fn engine_restores_exports_and_verifies_its_archive() {
    match std::env::var(ARGUMENTS_VARIABLE) {
        Ok(arguments) => {
            surgepage::register_record_format("engine", Arc::new(NativeFormat::default()));
            let exit_code = surgepage::run_command_line(arguments.lines().map(OsString::from));
            assert_eq!(exit_code, ExitCode::SUCCESS);
        }
        Err(_) => run_operator_commands(),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_operator_commands() {
    let (directory, page_id) = (create_directory(), PageId::new(1, 0));
    let engine = create_engine(directory.path());
    let create_cluster = |name| {
        let layout = ClusterLayout { page_server_count: 1, ..ClusterLayout::default() };
        let result =
            LocalCluster::create(&engine, &directory.path().join(name), &layout, |config| {
                (config.record_format, config.shard_count, config.copies) = ("engine".into(), 4, 1);
            });
        result.unwrap()
    };
    let (source, target) = (create_cluster("source"), create_cluster("target"));
    source.start_all().unwrap();
    source.wait_until_ready(TIMEOUT).await.unwrap();
    let client = source.create_client().unwrap().with_timeout(TIMEOUT);
    let writer = client.open_writer().await.unwrap();
    let position = writer.append(encode_write(page_id, 0, b"archived")).await.unwrap().end;

    let export_directory = directory.path().join("export");
    let export = ["export", "--output", export_directory.to_str().unwrap()];
    let error = run_program(BINARY.as_ref(), &source, &export).unwrap_err();
    assert!(error.contains("the binary that registers it"), "{error}");
    run_program(&engine, &source, &export).unwrap();
    let file = std::fs::read(export_directory.join(page_id.file.to_string())).unwrap();
    assert!(file.starts_with(b"archived"));

    let (position_text, target_path) = (position.to_string(), target.get_config_path());
    let restore =
        ["restore", "--position", &position_text, "--target", target_path.to_str().unwrap()];
    run_program(&engine, &source, &restore).unwrap();
    target.start_all().unwrap();
    target.wait_until_ready(TIMEOUT).await.unwrap();
    let target_client = target.create_client().unwrap().with_timeout(TIMEOUT);
    let page = target_client.get_page(page_id, position).await.unwrap().unwrap();
    assert!(page.starts_with(b"archived"));
    target.kill_all();

    // The survivor lacks a batch that the page server has.
    let [survivor, other_replicas @ ..] = [0, 1, 2].map(|id| NodeId::LogReplica(ReplicaId(id)));
    wait_until("every replica has the archived batch", async || {
        let replicas = client.get_cluster_status().await.log_replicas.into_iter();
        let mut statuses = replicas.map(|replica| replica.status);
        let is_saved = statuses.all(|status| {
            status.is_some_and(|status| !status.is_recovering && status.saved == position)
        });
        is_saved.then_some(())
    })
    .await;
    source.kill(survivor);
    // The archive must lack that batch too.
    let archive_path = directory.path().join("source/archive");
    std::fs::rename(&archive_path, archive_path.with_extension("unmounted")).unwrap();
    let end = writer.append(encode_write(page_id, 0, b"lost")).await.unwrap().end;
    client.get_page(page_id, end).await.unwrap();
    other_replicas.into_iter().for_each(|node| source.kill(node));
    other_replicas.into_iter().for_each(|node| source.wipe(node).unwrap());
    std::fs::rename(archive_path.with_extension("unmounted"), archive_path).unwrap();
    source.start_all().unwrap();
    for (program, expected_text) in [
        (&*engine, "restart it on an empty data directory first"),
        (BINARY.as_ref(), "cannot check that the archive can rebuild"),
    ] {
        let error = wait_until("force-recover finds the conflict", async || {
            let result = run_program(program, &source, &["log", "force-recover"]);
            result.err().filter(|error| error.contains("has received position"))
        })
        .await;
        assert!(error.contains(expected_text), "{error}");
    }
}
