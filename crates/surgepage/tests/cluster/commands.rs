//! `dev`, `init`, `append`, `get-page` and `status`, as a user runs them.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_client::{ClusterConfig, PAGE_SIZE};
use surgepage_local_cluster::{LocalCluster, PortReservation};

use crate::harness::{
    BINARY, TIMEOUT, TestCluster, create_directory, remove_metrics_addresses, run_command,
    wait_until,
};

/// Kills the detached nodes of a directory, also when the test fails.
struct DetachedNodes<'a>(&'a Path);

impl Drop for DetachedNodes<'_> {
    fn drop(&mut self) {
        LocalCluster::open(Path::new(BINARY), self.0).iter().for_each(LocalCluster::kill_all);
    }
}

#[test]
fn dev_cluster_keeps_its_pages_across_down_and_up() {
    let parent = create_directory();
    let path = parent.path().join("dev cluster #1 %41 é");
    let _nodes = DetachedNodes(&path);
    let run_dev = |arguments: &[&str]| {
        run_command(&[&["dev"], arguments, &["--dir", path.to_str().unwrap(), "--json"]].concat())
    };
    run_dev(&["down"]).expect_error(2, "cluster.toml");
    run_dev(&["up", "--log-replicas", "2"]).expect_error(2, "expected 1, 3 or 5");
    run_dev(&["up", "--memory-limit", "1MB"]).expect_error(2, "memory_limit");
    let started = run_dev(&["up"]).expect_json();
    assert_eq!(run_dev(&["up"]).expect_json(), started);
    run_dev(&["up", "--page-servers", "3"]).expect_error(2, "--page-servers is 3");

    let config_path = started["cluster"].as_str().unwrap();
    let run = |arguments: &[&str]| run_command(&[arguments, &["--cluster", config_path]].concat());
    run(&["append", "--page", "1:0", "--offset", "16", "--text", "hello"]).expect_success();
    let mut cluster = LocalCluster::open(Path::new(BINARY), &path).unwrap();
    cluster.reserve_ports();
    assert_eq!(run_dev(&["down"]).expect_json()["stopped_nodes"], 5);
    run(&["status"]).expect_error(1, "no reachable leader");

    run_dev(&["up"]).expect_success();
    assert!(run(&["get-page", "--page", "1:0"]).expect_success().contains("|hello...........|"));
    run(&["override", "pause-scrub"]).expect_success();
    let status = run(&["status"]).expect_success();
    assert_eq!(status.matches("serving").count(), 2);
    assert!(status.contains("override: pause-scrub"), "{status}");
    assert_eq!(fs::read_dir(&parent).unwrap().count(), 1, "a file is outside the directory");
}

#[tokio::test]
async fn records_file_gives_the_same_page_however_it_was_saved() {
    let cluster = TestCluster::start().await;
    let path = cluster.directory.path().join("records.jsonl");
    let append = || cluster.run_command(&["append", "--json", "--records", path.to_str().unwrap()]);
    let get_hex = |page: &str| {
        cluster.run_command(&["get-page", "--json", "--page", page]).expect_json()["hex"].clone()
    };
    let encodings: [fn(&str) -> Vec<u8>; 3] = [
        |text| text.into(),
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n\r\n")).into(),
        |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ];
    for (block, encode) in encodings.iter().enumerate() {
        let first = format!(r#"{{"page": "1:{block}", "text": "é"}}"#);
        let second = format!(r#"{{"page": "1:{block}", "offset": 2, "hex": "ff"}}"#);
        fs::write(&path, encode(&format!("{first}\n{second}\n"))).unwrap();
        append().expect_success();
        assert_eq!(get_hex(&format!("1:{block}")), format!("{:0<16384}", "c3a9ff"));
    }

    fs::write(&path, "{\"page\": \"2:0\", \"text\": \"a\"}\n{\"page\": \"2:0\", \"txet\": \"a\"}")
        .unwrap();
    append().expect_error(2, "records.jsonl: unknown field `txet`");
    append().expect_error(2, "at line 2");
    fs::write(&path, "{\n\"page\": \"2:0\", \"text\": \"a\"\n}\n{\"page\": \"2:0\"}\n").unwrap();
    append().expect_error(2, "records.jsonl: line 4: a write takes data");
    cluster
        .run_command(&["get-page", "--relation", "base/5/1", "--block", "0"])
        .expect_error(2, "needs record_format");
    assert!(get_hex("2:0").is_null());
    cluster
        .run_command(&["append", "--page", "2:0", "--offset", "8192", "--text", "a"])
        .expect_error(2, "end offset is 8193");
    cluster
        .run_command(&["append", "--page", "2:0", "--text", "a", "--expected-start", "1"])
        .expect_error(1, "expected to start at 1");
    cluster
        .run_command(&["get-page", "--page", "2:0", "--position", "99999"])
        .expect_error(1, "not yet received");
}

#[test]
fn certificates_create_links_the_files_of_added_and_moved_nodes() {
    let directory = create_directory();
    let nodes = ["--log-replicas=127.0.0.1", "--page-servers=127.0.0.2", "--no-archive"];
    let arguments = ["init", "--dir", directory.path().to_str().unwrap()];
    run_command(&[&arguments[..], &nodes].concat()).expect_success();
    let config_path = directory.path().join("cluster.toml");
    let mut config = surgepage_config::ClusterConfig::load(&config_path).unwrap();
    config.log_replicas[0].address = "127.0.0.3:7400".to_owned();
    let mut server = config.page_servers[0].clone();
    (server.id.0, server.address, server.metrics_address) = (1, "127.0.0.4:7500".to_owned(), None);
    config.page_servers.push(server);
    config.save(&config_path).unwrap();
    run_command(&["certificates", "create", "--cluster", config_path.to_str().unwrap()])
        .expect_success();
    for (host, node) in [("127.0.0.3", "log-replica-0"), ("127.0.0.4", "page-server-1")] {
        let host_directory = directory.path().join("hosts").join(host);
        assert_eq!(fs::read_dir(host_directory.join("certificates")).unwrap().count(), 2);
        for file in
            ["cluster.toml", "certificates/authority.pem", &format!("certificates/{node}.pem")]
        {
            let expected = fs::read(directory.path().join(file)).unwrap();
            assert_eq!(fs::read(host_directory.join(file)).unwrap(), expected, "{file}");
        }
    }
}

#[test]
fn init_takes_the_options_that_plan_prints() {
    let directory = create_directory();
    let nodes = ["--log-replicas=127.0.0.1", "--page-servers=127.0.0.2", "--no-archive"];
    let arguments = ["init", "--dir", directory.path().to_str().unwrap()];
    let options = ["--memory-limit=9000MiB", "--max-apply-lag=511060MB", "--history=3600s"];
    run_command(&[&arguments[..], &nodes, &options].concat()).expect_success();
    let config_path = directory.path().join("cluster.toml");
    let config = surgepage_config::ClusterConfig::load(&config_path).unwrap();
    assert_eq!((config.max_apply_lag.as_u64(), config.history.as_secs()), (511_060_000_000, 3600));
}

#[tokio::test]
async fn init_writes_a_working_cluster_with_private_keys_for_each_host() {
    let directory = create_directory();
    let path = directory.path().to_str().unwrap();
    let ports = [(); 2].map(|()| PortReservation::acquire().unwrap());
    let (replica, server) = (ports[0].get_address(), ports[1].get_address().replace(".1:", ".2:"));
    let arguments = [
        "init",
        "--dir",
        path,
        "--data-dir",
        path,
        "--log-replicas",
        &replica,
        "--page-servers",
        &server,
        "--cores-per-server=1",
        "--memory-limit=512 MiB",
        "--no-archive",
    ];
    let replace_limit =
        |text| if text == "--memory-limit=512 MiB" { "--memory-limit=8" } else { text };
    run_command(&arguments.map(replace_limit)).expect_error(2, "memory_limit");
    run_command(&arguments).expect_success();
    run_command(&arguments).expect_error(2, "already exists");

    let host_directory = directory.path().join("hosts/127.0.0.2/certificates");
    assert_eq!(fs::read_dir(&host_directory).unwrap().count(), 2);
    let key_mode =
        fs::metadata(host_directory.join("page-server-0.pem")).unwrap().permissions().mode();
    assert_eq!(key_mode & 0o777, 0o600);

    let mut cluster = LocalCluster::open(Path::new(BINARY), directory.path()).unwrap();
    remove_metrics_addresses(&mut cluster);
    cluster.start_all().unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let config_path = format!("{path}/cluster.toml");
    let append = |name| {
        run_command(&[
            "append",
            "--page=1:0",
            "--text=a",
            "--cluster",
            &config_path,
            "--credential",
            name,
        ])
    };
    append("writer").expect_success();
    append("reader").expect_error(1, "needs the writer role");
}

#[test]
fn import_updates_the_target_of_a_linked_configuration_and_keeps_its_mode() {
    let cluster = TestCluster::create(Default::default(), |_| {});
    let config_path = cluster.get_config_path();
    let [link_path, pages_path] =
        ["link.toml", "pages"].map(|name| config_path.with_file_name(name));
    symlink(&config_path, &link_path).unwrap();
    fs::set_permissions(&config_path, fs::Permissions::from_mode(0o640)).unwrap();
    fs::create_dir(&pages_path).unwrap();
    fs::write(pages_path.join("1"), [1; PAGE_SIZE]).unwrap();
    run_command(&[
        "import",
        pages_path.to_str().unwrap(),
        "--cluster",
        link_path.to_str().unwrap(),
    ])
    .expect_success();
    assert!(
        link_path.is_symlink()
            && ClusterConfig::load(&config_path).unwrap().is_imported == Some(true)
    );
    assert_eq!(fs::metadata(&config_path).unwrap().permissions().mode() & 0o777, 0o640);
}

#[test]
fn init_replaces_a_systemd_unit_atomically() {
    let directory = create_directory();
    let [unit_path, link_path] =
        ["systemd/surgepage-log-server@.service", "link"].map(|name| directory.path().join(name));
    fs::create_dir(unit_path.parent().unwrap()).unwrap();
    fs::write(&unit_path, "old").unwrap();
    fs::hard_link(&unit_path, &link_path).unwrap();
    let path = directory.path().to_str().unwrap();
    let hosts = ["--log-replicas=127.0.0.1", "--page-servers=127.0.0.1"];
    let options = ["--cores-per-server=1", "--memory-limit=512 MiB", "--no-archive"];
    run_command(&[&["init", "--dir", path][..], &hosts, &options].concat()).expect_success();
    assert!(fs::read_to_string(unit_path).unwrap().contains("log-server"));
    assert_eq!(fs::read_to_string(link_path).unwrap(), "old");
}

#[test]
fn units_may_create_the_set_group_id_directories_of_an_archive() {
    let directory = create_directory();
    let path = directory.path().to_str().unwrap();
    let options = ["--log-replicas=log1", "--page-servers=page1", "--archive=file:///mnt/archive"];
    run_command(&[&["init", "--dir", path][..], &options].concat()).expect_success();
    for name in ["log-server@", "page-server@", "postgres"] {
        let unit = fs::read_to_string(format!("{path}/systemd/surgepage-{name}.service")).unwrap();
        // `DynamicUser` implies the other setting.
        for key in ["RestrictSUIDSGID=", "DynamicUser="] {
            assert!(!unit.lines().any(|line| line.starts_with(key)), "{name} sets {key}");
        }
    }
}

#[tokio::test]
async fn exit_status_tells_whether_an_append_is_saved_whatever_the_output_is() {
    let cluster = TestCluster::start().await;
    let batch_path = cluster.directory.path().join("batch");
    fs::write(&batch_path, "no records").unwrap();
    for (arguments, expected_status, is_saved) in [
        (["--page=1:0", "--text=hello"], 0, true),
        (["--page=1:0", "--key=1"], 2, false),
        (["--batch", batch_path.to_str().unwrap()], 2, false),
    ] {
        let start = cluster.connect().get_saved_position().await.unwrap();
        let open_full_file = || fs::File::create("/dev/full").unwrap();
        let mut command = Command::new(BINARY);
        command.arg("append").args(arguments).arg("--cluster").arg(cluster.get_config_path());
        let status = command.stdout(open_full_file()).stderr(open_full_file()).status().unwrap();
        assert_eq!(status.code(), Some(expected_status), "{arguments:?}");
        assert_eq!(cluster.connect().get_saved_position().await.unwrap() > start, is_saved);
    }
}

#[tokio::test]
async fn first_process_of_a_container_reaps_its_orphans() {
    let cluster = TestCluster::create(Default::default(), |_| {});
    // The command waits for its input.
    let script = r#"sleep 600 & exec "$0" append --batch - --cluster "$1""#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--pid", "--kill-child", "sh", "-c", script, BINARY]);
    let mut container =
        command.arg(cluster.get_config_path()).stdin(Stdio::piped()).spawn().unwrap();
    let find_child = |id: u32| {
        let children = fs::read_to_string(format!("/proc/{id}/task/{id}/children")).unwrap();
        children.split_whitespace().next().map(|child| child.parse::<u32>().unwrap())
    };
    let first_id = wait_until("the first process runs", async || find_child(container.id())).await;
    let orphan_id = wait_until("the shell has become the command", async || {
        let program = fs::read_link(format!("/proc/{first_id}/exe")).unwrap();
        find_child(first_id).filter(|_| program.ends_with("surgepage"))
    })
    .await;
    kill(Pid::from_raw(orphan_id.cast_signed()), Signal::SIGKILL).unwrap();
    wait_until("the orphan is reaped", async || find_child(first_id).is_none().then_some(())).await;
    // The empty input is refused.
    assert_eq!(container.wait().unwrap().code(), Some(2));
}
