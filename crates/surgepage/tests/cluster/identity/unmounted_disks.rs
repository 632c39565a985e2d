//! Nodes that start before their disks are mounted.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::{ServerId, WorkerId};
use surgepage_transport::{Connector, Endpoint};

use super::{REPLICAS, SERVERS, append_text, assert_text};
use crate::archive::{wait_for_problem, wait_until_archived};
use crate::harness::{BINARY, TestCluster, wait_until};

fn get_data_directory(cluster: &TestCluster, node: NodeId) -> PathBuf {
    cluster.get_config().find_node(node).unwrap().data_directory.to_owned()
}

fn reboot_machines(cluster: &TestCluster) {
    cluster.kill_all();
    for replica in &cluster.get_config().log_replicas {
        fs::remove_file(surgepage_log_server::get_mark_path(cluster.get_config(), replica.id))
            .unwrap();
    }
}

#[tokio::test]
async fn cluster_does_not_start_afresh_on_empty_mount_points() {
    for no_archive in [false, true] {
        let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
            config.no_archive = no_archive
        })
        .await;
        let position = append_text(&cluster.connect(), b"saved").await;
        reboot_machines(&cluster);
        let nodes = cluster.list_nodes().into_iter();
        let mut paths = Vec::from_iter(nodes.map(|node| get_data_directory(&cluster, node)));
        paths.extend((!no_archive).then(|| cluster.directory.path().join("archive")));
        for path in &paths {
            fs::rename(path, path.with_extension("unmounted")).unwrap();
            fs::create_dir(path).unwrap();
        }
        cluster.start_all().unwrap();
        let client = cluster.connect();
        tokio::select! {
            saved = client.get_saved_position() => panic!("the saved position is {saved:?}"),
            _ = wait_for_problem(&client, "log_missing") => {}
        }
        assert_eq!(cluster.run_command(&["status"]).exit_code, Some(1));

        reboot_machines(&cluster);
        for path in &paths {
            fs::remove_dir_all(path).unwrap();
            fs::rename(path.with_extension("unmounted"), path).unwrap();
        }
        cluster.start_and_wait().await;
        assert_text(&client, position, b"saved").await;
    }
}

#[tokio::test]
async fn single_replica_refuses_to_start_without_its_log() {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::start_with(layout, |config| config.no_archive = true).await;
    append_text(&cluster.connect(), b"saved").await;
    cluster.kill(REPLICAS[0]);
    fs::remove_dir_all(get_data_directory(&cluster, REPLICAS[0])).unwrap();
    cluster.start(REPLICAS[0]).unwrap();
    let error = wait_until("the replica exits", async || cluster.check_processes().err()).await;
    assert!(error.to_string().contains(".witness shows that this cluster has a log"), "{error}");
}

#[tokio::test]
async fn replica_that_cannot_write_its_witness_continues_a_log_but_begins_none() {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::start_with(layout, |config| config.no_archive = true).await;
    let position = append_text(&cluster.connect(), b"saved").await;
    cluster.kill(REPLICAS[0]);
    let mut command = tokio::process::Command::new(BINARY);
    command.args(["log-server", "--id=0", "--cluster"]).arg(cluster.get_config_path());
    command.arg("--witness-dir").arg(cluster.directory.path().join("missing")).kill_on_drop(true);
    let (client, mut replica) = (cluster.connect(), command.spawn().unwrap());
    assert!(append_text(&client, b"later").await > position);
    wait_for_problem(&client, "witness_unwritable").await;
    replica.kill().await.unwrap();

    fs::remove_dir_all(get_data_directory(&cluster, REPLICAS[0])).unwrap();
    let stderr = tokio::select! {
        saved = client.get_saved_position() => panic!("the saved position is {saved:?}"),
        output = command.output() => String::from_utf8(output.unwrap().stderr).unwrap(),
    };
    assert!(stderr.contains("shows that this cluster has a log"), "{stderr}");
}

#[tokio::test]
async fn page_server_does_not_follow_the_shard_map_of_another_log() {
    let cluster =
        TestCluster::start_with(ClusterLayout::default(), |config| config.no_archive = true).await;
    let position = append_text(&cluster.connect(), b"saved").await;
    cluster.kill(SERVERS[1]);
    assert_text(&cluster.connect(), position, b"saved").await;
    cluster.stop(SERVERS[0]).await.unwrap();
    assert_new_map_is_refused(&cluster, SERVERS[0]).await;
}

#[tokio::test]
async fn drained_page_server_does_not_follow_the_shard_map_of_another_log() {
    let layout = ClusterLayout { page_server_count: 3, ..ClusterLayout::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        (config.no_archive, config.shard_count) = (true, 16)
    })
    .await;
    let (client, spare) = (cluster.connect(), NodeId::PageServer(ServerId(2)));
    let position = append_text(&client, b"saved").await;
    wait_until("the server has the record", async || {
        let status = client.get_cluster_status().await.page_servers.pop()?.status?;
        (status.workers[0].received == position).then_some(())
    })
    .await;
    cluster.run_command(&["servers", "drain", "2"]).expect_success();
    wait_until("the server has dropped its shards", async || {
        let status = client.get_cluster_status().await.page_servers.pop()?.status?;
        (status.workers[0].ready_shard_count == 0).then_some(())
    })
    .await;
    cluster.stop(spare).await.unwrap();
    assert_new_map_is_refused(&cluster, spare).await;
}

/// Starts a new log on every node but `survivor`, which must keep its stored shard map.
async fn assert_new_map_is_refused(cluster: &TestCluster, survivor: NodeId) {
    let map_path = get_data_directory(cluster, survivor).join("shard-map.toml");
    let stored_map = fs::read_to_string(&map_path).unwrap();
    reboot_machines(cluster);
    for node in cluster.list_nodes().into_iter().filter(|node| *node != survivor) {
        cluster.wipe(node).unwrap();
    }
    cluster.start_all().unwrap();
    let client = cluster.connect();
    let is_changed = async || (fs::read_to_string(&map_path).unwrap() != stored_map).then_some(());
    tokio::select! {
        () = wait_until("the map is refused", is_changed) => panic!("the map was stored"),
        _ = wait_for_problem(&client, "shard_map_diverged") => {}
    }
}

#[tokio::test]
async fn replica_begins_no_log_if_its_witness_was_on_the_missing_mount() {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::create(layout, |config| {
        (config.no_archive, config.log_replicas[0].data_directory) = (true, "mount/data".into());
    });
    let mount_path = cluster.directory.path().join("mount");
    let mut command = tokio::process::Command::new(BINARY);
    command.args(["log-server", "--id=0", "--cluster"]).arg(cluster.get_config_path());
    command.arg("--witness-dir").arg(&mount_path).kill_on_drop(true);
    fs::create_dir(&mount_path).unwrap();
    let mut replica = command.spawn().unwrap();
    let position = append_text(&cluster.connect(), b"saved").await;
    replica.kill().await.unwrap();
    reboot_machines(&cluster);

    fs::remove_dir_all(&mount_path).unwrap();
    fs::create_dir(&mount_path).unwrap();
    let client = cluster.connect();
    tokio::select! {
        Ok(saved) = client.get_saved_position() => panic!("{position} was saved, but now {saved}"),
        output = command.output() => {
            let stderr = String::from_utf8(output.unwrap().stderr).unwrap();
            assert!(stderr.contains("shows that this cluster has a log"), "{stderr}");
        }
    }
}

/// Starts the replicas with a read-only directory of `cluster.toml`, and `--witness-dir` on the data's
/// mount. It returns once they wait for `log create`, and every page server answers.
async fn start_with_read_only_config(cluster: &TestCluster) -> Vec<tokio::process::Child> {
    let (config, directory) = (cluster.get_config(), cluster.directory.path().join("etc"));
    if fs::create_dir(&directory).is_ok() {
        config.save(&directory.join("cluster.toml")).unwrap();
        fs::set_permissions(&directory, fs::Permissions::from_mode(0o555)).unwrap();
    }
    let mount_path = cluster.directory.path().join("mount");
    fs::create_dir_all(&mount_path).unwrap();
    let replicas = Vec::from_iter(config.log_replicas.iter().map(|replica| {
        // In a user namespace without a mapping, permissions apply to root too.
        let mut command = tokio::process::Command::new("unshare");
        command.args(["--user", BINARY, "log-server", "--log-filter=off"]);
        command.arg(format!("--id={}", replica.id)).arg("--witness-dir").arg(&mount_path);
        command.arg("--cluster").arg(directory.join("cluster.toml"));
        command.kill_on_drop(true).spawn().unwrap()
    }));
    let (client, connector) = (cluster.connect(), Connector::new(config).unwrap());
    for server in &config.page_servers {
        cluster.start(NodeId::PageServer(server.id)).unwrap();
        let endpoint = Endpoint::Worker(WorkerId { server: server.id, index: 0 });
        wait_until("the page server answers", async || {
            let mut connection = connector.connect(&server.address, endpoint).await.ok()?;
            connection.call(&GetServerStatus {}).await.ok()
        })
        .await;
    }
    tokio::select! {
        Ok(saved) = client.get_saved_position() => panic!("a log has begun at {saved}"),
        _ = wait_for_problem(&client, "log_not_created") => replicas,
    }
}

#[tokio::test]
async fn replica_begins_no_log_if_it_could_write_only_to_the_missing_mount() {
    for log_replica_count in [1, 3] {
        let layout = ClusterLayout { log_replica_count, ..ClusterLayout::default() };
        let cluster = TestCluster::create(layout, |config| {
            for replica in &mut config.log_replicas {
                replica.data_directory = format!("mount/{}", replica.id).into();
            }
        });
        let (client, path) = (cluster.connect(), cluster.directory.path());
        let reboot = async |replicas: Vec<tokio::process::Child>| {
            for mut replica in replicas {
                replica.kill().await.unwrap();
            }
            reboot_machines(&cluster);
        };
        let replicas = start_with_read_only_config(&cluster).await;
        cluster.run_command(&["log", "create"]).expect_success();
        let position = append_text(&client, b"saved").await;
        assert_text(&client, position, b"saved").await;
        wait_until_archived(&client, position).await;
        cluster.run_command(&["log", "create"]).expect_error(1, "has a log already");

        reboot(replicas).await;
        fs::remove_dir_all(path.join("mount")).unwrap();
        fs::rename(path.join("archive"), path.join("unmounted")).unwrap();
        let replicas = start_with_read_only_config(&cluster).await;
        cluster.run_command(&["log", "create"]).expect_error(1, "has followed a log");

        reboot(replicas).await;
        SERVERS.into_iter().for_each(|server| cluster.wipe(server).unwrap());
        fs::rename(path.join("unmounted"), path.join("archive")).unwrap();
        let _replicas = start_with_read_only_config(&cluster).await;
        cluster.run_command(&["log", "create"]).expect_error(1, "the archive holds");
        fs::set_permissions(path.join("etc"), fs::Permissions::from_mode(0o755)).unwrap();
    }
}
