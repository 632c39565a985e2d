//! Short checked runs of `bench`, with and without faults. They assert answers, never speed.

mod conditions;
mod injected_faults;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;
use surgepage_client::PageId;
use surgepage_local_cluster::{LocalCluster, PortReservation};
use tempfile::TempDir;

use crate::harness::{
    BINARY, CommandOutput, TestCluster, create_directory, encode_write, remove_metrics_addresses,
    run_command,
};

/// It uses every key but `lease` and `read_after_write_fraction`.
const WORKLOAD: &str = r#"
seed = 1
clients = 6
writers = 4
pages = 3000
max_apply_lag = "20MB"

[[phase]]
name = "<ramp>"
duration = "2s"
log_rate = "1MB/s"
read_rate = 500
ramp = "1s"
image_fraction = 0.3
scan_fraction = 0.2
record_cost = "1us"
future_read_fraction = 0.05

[[phase]]
name = "burst"
duration = "6s"
log_rate = "1MB/s"
read_rate = 500
pulse = { period = "100ms", duty = 0.8 }
record_bytes = [31, 600]
append_fraction = 0.3
write_skew = 0.5
read_skew = 1.1
hot_set_seed = 1
hot_set_overlap = 0.5
hot_pages = 2
hot_page_write_fraction = 0.1
hot_page_read_fraction = 0.1
hot_page_record_cost = "2us"
read_lag = [{ lag = "0s", weight = 2 }, { lag = "1s", weight = 1 }]
future_read_fraction = 0.05
"#;

struct BenchDirectory(TempDir);

impl BenchDirectory {
    fn new() -> Self {
        let directory = Self(create_directory());
        directory.write_file("workload.toml", WORKLOAD);
        directory
    }

    fn get_path(&self, name: &str) -> String {
        self.0.path().join(name).to_str().unwrap().to_owned()
    }

    fn write_file(&self, name: &str, text: &str) -> String {
        std::fs::write(self.get_path(name), text).unwrap();
        self.get_path(name)
    }

    /// Writes faults of one second each, from their start in seconds, action and target.
    fn write_faults(&self, faults: &[(u32, &str, &str)]) -> String {
        let tables = faults.iter().map(|(seconds, action, target)| {
            let reboot = *action == "rollback" || *target == "all";
            format!(
                "[[fault]]\nat = '{seconds}s'\naction = '{action}'\ntarget = '{target}'\n\
                 reboot = {reboot}\nduration = '1s'\n"
            )
        });
        self.write_file("faults.toml", &tables.collect::<String>())
    }

    fn run_bench(&self, options: &[&str]) -> CommandOutput {
        let (workload, output) = (self.get_path("workload.toml"), self.get_path("output"));
        run_command(&[&["bench", &workload, "--json", "--output", &output], options].concat())
    }
}

fn send_signal(name: &str, pid: u32) {
    assert!(
        Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]).status().unwrap().success()
    );
}

fn assert_answers_are_right(report: &Value) {
    assert_eq!((&report["wrong_pages"], &report["lost_records"]), (&0.into(), &0.into()));
    assert_eq!(report["node_failures"], serde_json::json!([]));
    assert!(report["reads_checked"].as_u64() > Some(6000), "{}", report["phases"]);
    assert!(report["records_checked"].as_u64() > Some(3000));
}

fn assert_faults_are_survived(faults: &[(u32, &str, &str)], options: &[&str]) -> Value {
    let directory = BenchDirectory::new();
    let schedule = directory.write_faults(faults);
    let report = directory.run_bench(&[&["--faults", &schedule], options].concat()).expect_json();
    assert_answers_are_right(&report);
    assert_eq!(report["faults"].as_array().unwrap().len(), faults.len());
    for fault in report["faults"].as_array().unwrap() {
        assert_eq!(fault["recovery_seconds"].is_null(), fault["action"] == "destroy", "{fault}");
    }
    report
}

#[test]
fn run_writes_a_report_and_a_history_that_check_accepts() {
    let directory = BenchDirectory::new();
    let report =
        directory.run_bench(&["--time-scale=0.5", "--data-scale=1", "--seed=9"]).expect_json();
    assert_answers_are_right(&report);
    assert_eq!(report["scaled_workload"]["seed"], 9);
    let burst = &report["phases"][1];
    assert!(burst["offered_log_bytes"].as_u64().unwrap().abs_diff(3_000_000) < 400_000, "{burst}");
    assert!(burst["reads"].as_u64().unwrap().abs_diff(1425) < 200, "{burst}");
    assert!(report["refusals_checked"].as_u64() > Some(0));
    let page = std::fs::read_to_string(directory.get_path("output/report.html")).unwrap();
    assert!(page.contains("&lt;ramp&gt;") && !page.contains("<ramp>"));

    let [appends, reads] =
        ["appends", "reads"].map(|kind| directory.get_path(&format!("output/{kind}-0.history")));
    let verdict = run_command(&["check", "--json", &appends, &reads]).expect_json();
    assert_eq!(verdict["reads_checked"], report["reads_checked"]);
    run_command(&["check", &reads]).expect_error(1, "violates a promise");
    run_command(&["check", &directory.get_path("workload.toml")]).expect_error(2, "line 2");
}

#[test]
fn run_in_memory_reads_under_a_lease_and_after_writes_and_drains() {
    let directory = BenchDirectory::new();
    let workload = format!("{WORKLOAD}lease = true\nread_after_write_fraction = 0.5");
    directory.write_file("workload.toml", &workload);
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let data_directory = format!("--data-dir={}", memory.path().display());
    let options =
        [&data_directory, "--drain", "--max-apply-lag=1GB", "--policy=lazy", "--log-replicas=1"];
    let report = directory.run_bench(&options).expect_json();
    assert_answers_are_right(&report);
    assert_eq!(report["max_apply_lag_bytes"], 1_000_000_000);
    // The lease is three times as long as `history`. A delayed read from before it may be too old.
    let errors = report["read_errors"].as_object().unwrap();
    let is_refusal = |error: &String| error.contains("lease") && error.contains("oldest");
    assert!(!errors.keys().any(is_refusal), "{errors:?}");
    assert!(!report.to_string().contains("the lease failed"), "{}", report["unmet_conditions"]);
    for (pointer, minimum) in [
        ("/phases/1/leased_reads", 80),
        ("/phases/1/reads_after_write", 1000),
        ("/phases/1/final_pending_pages", 100),
        ("/phases/1/disk_write_operations", 1),
        ("/drain/images_written", 100),
        ("/archive/restored_pages", 1000),
        ("/page_server_peak_disk_bytes", 2 * 3000 * 8192),
    ] {
        let value = report.pointer(pointer).and_then(Value::as_u64);
        assert!(value >= Some(minimum), "{pointer} is {value:?}");
    }
    assert!(report["archive"]["peak_lag_seconds"].as_f64() > Some(0.0), "{}", report["archive"]);
    let windows = report["time_series"].as_array().unwrap();
    assert!(windows.iter().any(|window| window["unindexed_log_bytes"].as_u64() > Some(0)));
    assert!(report["time_series"][1]["host_stall_ms"].as_f64() > Some(0.0));
}

#[test]
fn log_replica_faults_lose_nothing() {
    let faults = [
        (1, "kill", "log-leader"),
        (3, "partition", "log-leader"),
        (5, "rollback", "log-follower"),
        (7, "pause", "log-leader"),
    ];
    assert_faults_are_survived(&faults, &[]);
}

#[test]
fn page_server_faults_lose_nothing() {
    let faults = [
        (1, "kill", "page-server:0"),
        (2, "slow-disk", "page-server:1"),
        (4, "kill", "all"),
        (7, "wipe", "page-server:1"),
    ];
    assert_faults_are_survived(&faults, &["--cores-per-server", "2"]);
}

#[test]
fn destroyed_zone_and_older_disk_lose_nothing() {
    let faults = [(2, "rollback", "page-server:0"), (5, "destroy", "zone:2")];
    assert_faults_are_survived(&faults, &["--page-servers", "3", "--zones", "3"]);
}

#[test]
fn read_back_waits_for_the_rebuild_of_a_destroyed_only_copy() {
    // Twice the pages give one copy as many reads at the end as two copies have in the other tests.
    let options = ["--copies=1", "--data-scale=2"];
    let report = assert_faults_are_survived(&[(7, "destroy", "page-server:0")], &options);
    let phases = report["phases"].as_array().unwrap();
    let sum_counts =
        |key: &str| phases.iter().map(|phase| phase[key].as_u64().unwrap()).sum::<u64>();
    let answered_count = sum_counts("reads") - sum_counts("read_failures");
    // Only these failures depend on the machine's speed.
    let late_count: u64 = (report["read_errors"].as_object().unwrap().iter())
        .filter(|(message, _)| message.contains("timeout") || message.contains("not yet received"))
        .map(|(_, count)| count.as_u64().unwrap())
        .sum();
    // The load sends 14% of its reads after the fault, and half of those to the destroyed server.
    assert!(
        answered_count > 0 && 5 * (answered_count + late_count) >= 4 * sum_counts("reads"),
        "{answered_count} answered reads, and {}",
        report["read_errors"]
    );
    let checked_count = report["reads_checked"].as_u64().unwrap();
    assert!(checked_count >= 6000 + answered_count, "{checked_count} of 6000 + {answered_count}");
}

#[test]
fn overlapping_faults_keep_a_node_down_until_the_last_ends() {
    let directory = BenchDirectory::new();
    let faults = "fault = [
        { at = '1s', action = 'kill', target = 'page-server:0', duration = '3s' },
        { at = '1s', action = 'destroy', target = 'page-server:0' },
        { at = '2s', action = 'kill', target = 'log-replica:0', duration = '1s' },
        { at = '2s', action = 'kill', target = 'log-replica:0', duration = '5s' },
    ]";
    let schedule = directory.write_file("faults.toml", faults);
    let report = directory.run_bench(&["--faults", &schedule]).expect_json();
    assert_answers_are_right(&report);
    let get_seconds = |index: usize, key: &str| report["faults"][index][key].as_f64().unwrap();
    let recovered_seconds = get_seconds(2, "end_seconds") + get_seconds(2, "recovery_seconds");
    assert!(recovered_seconds >= get_seconds(3, "start_seconds") + 5.0, "{}", report["faults"]);
    let status_log = std::fs::read_to_string(directory.get_path("output/status.jsonl")).unwrap();
    assert!(status_log.lines().rev().take(4).all(|line| !line.contains("\"page-server:0\"")));
}

#[tokio::test]
async fn two_machines_share_a_run_and_leave_existing_pages() {
    let cluster = TestCluster::start().await;
    let (client, page_id) = (cluster.connect(), PageId::new(1, 0));
    client.open_writer().await.unwrap().append(encode_write(page_id, 0, b"kept")).await.unwrap();
    cluster.run_command(&["override", "max-apply-lag", "200GB"]).expect_success();
    let (config_path, port) = (cluster.get_config_path(), PortReservation::acquire().unwrap());
    let run_machine = |machine: &str| {
        let cluster = format!("--cluster={}", config_path.display());
        let coordinator = format!("--coordinator={}", port.get_address());
        let options = [&cluster, &coordinator, machine, "--time-scale=0.5", "--data-scale=1"];
        BenchDirectory::new().run_bench(&options).expect_json()
    };
    let report = std::thread::scope(|scope| {
        scope.spawn(|| run_machine("--machine=1/2"));
        run_machine("--machine=0/2")
    });
    assert_answers_are_right(&report);
    assert!(report["phases"][1]["reads"].as_u64().unwrap().abs_diff(1425) < 200);
    assert_eq!(report["max_apply_lag_bytes"], 200_000_000_000_u64);
    let page = client.get_page(page_id, client.get_saved_position().await.unwrap()).await.unwrap();
    assert!(page.unwrap().starts_with(b"kept"));
}

#[test]
fn interrupt_leaves_no_process_and_no_data() {
    let directory = BenchDirectory::new();
    let mut bench = Command::new(BINARY)
        .args(["bench", &directory.get_path("workload.toml"), "--time-scale=100", "--data-scale=1"])
        .args(["--output", &directory.get_path("output")])
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(bench.stderr.take().unwrap()).lines().map(Result::unwrap);
    let config_path =
        lines.find_map(|line| Some(line.strip_prefix("Starting the cluster of ")?.to_owned()));
    let cluster_directory = std::path::Path::new(&config_path.unwrap()).with_file_name("");
    assert!(lines.any(|line| line.starts_with("Running")));
    let cluster = LocalCluster::open(BINARY.as_ref(), &cluster_directory).unwrap();
    let pids: Vec<u32> =
        cluster.list_nodes().into_iter().map(|node| cluster.get_pid(node).unwrap()).collect();
    send_signal("INT", bench.id());
    assert!(lines.any(|line| line.contains("interrupted")));
    assert_eq!(bench.wait().unwrap().code(), Some(1));
    assert!(!cluster_directory.exists());
    assert!(pids.iter().all(|pid| !std::fs::exists(format!("/proc/{pid}")).unwrap()));
}

#[test]
fn bad_usage_exits_with_status_2() {
    let directory = BenchDirectory::new();
    run_command(&["bench", "missing.toml"]).expect_error(2, "missing.toml");
    directory.run_bench(&["--scale", "0"]).expect_error(2, "--scale");
    directory.run_bench(&["--policy", "fast"]).expect_error(2, "fast");
    directory.run_bench(&["--copies", "3"]).expect_error(2, "copies is 3");
    directory.run_bench(&["--data-scale", "1000000"]).expect_error(2, "preloaded pages need");
    for (fault, expected_text) in [
        ((1, "kill", "page-server:2"), "no page-server:2"),
        ((1, "kill", "leader"), "log-leader"),
        ((1, "crash", "all"), "slow-disk"),
        ((9, "kill", "all"), "the run ends at 8s"),
    ] {
        let schedule = directory.write_faults(&[fault]);
        directory.run_bench(&["--faults", &schedule]).expect_error(2, expected_text);
    }
}

#[test]
fn init_bench_scripts_run_a_checked_load_over_tls() {
    let directory = BenchDirectory::new();
    let ports = [(); 2].map(|()| PortReservation::acquire().unwrap());
    run_command(&[
        "init-bench",
        &directory.get_path("workload.toml"),
        &format!("--dir={}", directory.get_path("test")),
        &format!("--data-dir={}", directory.get_path("data")),
        &format!("--log-replicas={}", ports[0].get_address()),
        &format!("--page-servers={}", ports[1].get_address()),
        "--clients=127.0.0.1",
        "--no-archive",
        "--time-scale=0.25",
        "--data-scale=2",
    ])
    .expect_success();
    // Dropping it removes the high-water mark.
    let mut cluster =
        LocalCluster::open(BINARY.as_ref(), directory.get_path("test").as_ref()).unwrap();
    remove_metrics_addresses(&mut cluster);
    assert!(cluster.get_config().page_servers[0].pin_workers);
    let create_command = |script: &str| {
        let mut command =
            Command::new(directory.get_path(&format!("test/hosts/127.0.0.1/{script}")));
        let search_path = format!("{}:/usr/bin:/bin", BINARY.trim_end_matches("surgepage"));
        command.env("PATH", search_path).current_dir(directory.0.path());
        command
    };
    let mut nodes = create_command("run-nodes.sh").stderr(Stdio::null()).spawn().unwrap();
    let output = create_command("run-clients.sh").arg("--json").output().unwrap();
    send_signal("TERM", nodes.id());
    nodes.wait().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_answers_are_right(&serde_json::from_slice(&output.stdout).unwrap());
}
