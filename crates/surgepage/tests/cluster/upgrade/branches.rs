//! Branches and pins that one release writes, and the other one uses.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use surgepage_archive::Archive;
use surgepage_client::{ClusterConfig, Position};
use surgepage_local_cluster::ClusterLayout;
use surgepage_postgres_process::run_command;

use super::{PREVIOUS_RELEASE, UpgradedCluster};
use crate::archive::wait_until_archived;
use crate::harness::{BINARY, TestCluster, wait_until};
use crate::page_history::PageHistory;

#[tokio::test]
async fn pins_of_both_releases_hold_under_the_retention_of_both() {
    let parent = UpgradedCluster::create(PREVIOUS_RELEASE, |_, path| {
        let text = fs::read_to_string(path).unwrap().replace("'1h'", "'1s'");
        fs::write(path, text.replace("[archive]\n", "[archive]\nretention = '2s'\n")).unwrap();
    });
    parent.old.start_all().unwrap();
    let (client, mut history) = (parent.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    let mut targets = Vec::new();
    for binary in [&parent.old_binary, Path::new(BINARY)] {
        for command in [&["branch", "create"][..], &["restore", "--no-wait"]] {
            history.append_records(&writer, 1 << 20).await;
            let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
            let target = TestCluster::create(layout, |_| {});
            let mut command = parent.create_command(binary, command);
            command.arg(format!("--position={}", history.end));
            command.arg("--target").arg(target.get_config_path());
            // Release 0.3.0 grants pins only some seconds after its first start.
            let has_pin = async || {
                run_command(&mut command).ok()?;
                let archive = Archive::open(parent.current.get_config()).await.unwrap();
                (archive.list_branches().await.unwrap().len() > targets.len()).then_some(())
            };
            wait_until("the position is pinned", has_pin).await;
            targets.push((target, history.clone()));
        }
    }
    let archive = Archive::open(parent.current.get_config()).await.unwrap();
    let last_position = history.end;
    wait_until("the old leader has expired the pinned positions", async || {
        history.append_records(&writer, 1 << 20).await;
        wait_until_archived(&client, history.end).await;
        archive.check_archived(last_position).await.err()
    })
    .await;
    for node in parent.current.list_nodes() {
        parent.old.stop(node).await.unwrap();
    }
    archive.delete_expired(&mut Duration::from_hours(1).into(), Position::MAX).await.unwrap();

    for (index, (target, history)) in targets.iter().enumerate() {
        let mut command = Command::new(BINARY);
        if index % 2 == 0 {
            command.args(["branch", "detach", "--cluster"]).arg(target.get_config_path());
        } else {
            command.args(["restore", "--target"]).arg(target.get_config_path());
            command.arg(format!("--position={}", history.end));
            command.arg("--cluster").arg(parent.current.get_config_path());
        }
        run_command(&mut command).unwrap();
    }
    assert!(archive.list_branches().await.unwrap().is_empty());
    fs::remove_dir_all(parent.directory.path().join("archive")).unwrap();
    for (mut target, history) in targets {
        let config = ClusterConfig::load(&target.get_config_path()).unwrap();
        target.update_config(|stale| *stale = config).unwrap();
        target.start_and_wait().await;
        history.assert_pages_match(&target.connect(), history.end).await;
    }
}
