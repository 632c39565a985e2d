//! `cluster.toml`.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use serde_json::Value;
use surgepage_client::{ClusterConfig, PageId};
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::duration::parse_duration;

use super::{assert_no_panic, generate_mutations, get_seeds, list_pointers, list_replacements};
use crate::harness::{TestCluster, create_directory, encode_write, run_command};

/// These say where a node writes and connects, so no node runs with a mutation of them.
const LOCATION_KEYS: [&str; 5] = ["address", "data_directory", "url", "/id", "cluster_id"];

fn create_small_cluster() -> (TestCluster, Value) {
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
    let cluster = TestCluster::create(layout, |config| {
        (config.shard_count, config.max_log_size) = (4, Some(bytesize::ByteSize::gib(1)));
    });
    let template = serde_json::to_value(cluster.get_config()).unwrap();
    (cluster, template)
}

/// Returns `None` for null, which TOML lacks.
fn format_toml(value: &Value) -> Option<String> {
    match value {
        Value::Null => None,
        Value::Array(items) => Some(format!(
            "[{}]",
            items.iter().filter_map(format_toml).collect::<Vec<_>>().join(",")
        )),
        Value::Object(_) => Some(format!("{{{}}}", format_fields(value).join(","))),
        _ => Some(value.to_string()),
    }
}

fn format_fields(table: &Value) -> Vec<String> {
    let fields = table.as_object().into_iter().flatten();
    fields.filter_map(|(key, value)| Some(format!("{key} = {}", format_toml(value)?))).collect()
}

/// Writes `config` as the cluster's file, and returns whether it is valid.
fn write_config(cluster: &TestCluster, config: &Value) -> bool {
    std::fs::write(cluster.get_config_path(), format_fields(config).join("\n")).unwrap();
    ClusterConfig::load(&cluster.get_config_path()).is_ok()
}

#[test]
fn no_configuration_crashes_the_parser() {
    let (cluster, template) = create_small_cluster();
    for seed in get_seeds() {
        let mutations = generate_mutations(&template, 500, &mut Rng::with_seed(seed));
        let valid_count = mutations.iter().filter(|config| write_config(&cluster, config)).count();
        assert!((50..mutations.len() / 2).contains(&valid_count), "{valid_count} are valid");
    }
}

#[tokio::test]
async fn no_valid_configuration_crashes_a_node() {
    const CASES_PER_SEED: u64 = 8;
    for case in 0..get_seeds().end * CASES_PER_SEED {
        let ((cluster, mut config), mut random) = (create_small_cluster(), Rng::with_seed(case));
        let mut changes = BTreeMap::new();
        for pointer in list_pointers(&config) {
            let is_skipped =
                LOCATION_KEYS.iter().chain(&["worker_count"]).any(|key| pointer.ends_with(key));
            let is_name = ["/policy", "/record_format", "/is_imported"].contains(&pointer.as_str());
            if is_skipped || is_name || random.bool() {
                continue;
            }
            let mut replacements = list_replacements(config.pointer(&pointer).unwrap());
            random.shuffle(&mut replacements);
            for replacement in replacements {
                let mut candidate = config.clone();
                *candidate.pointer_mut(&pointer).unwrap() = replacement.clone();
                if write_config(&cluster, &candidate) {
                    config = candidate;
                    changes.insert(pointer, replacement.to_string());
                    break;
                }
            }
        }
        assert!(write_config(&cluster, &config));
        cluster.start_all().unwrap();
        // A node may refuse to start, and an extreme limit may refuse the append or the read.
        if cluster.wait_until_ready(Duration::from_secs(2)).await.is_ok()
            && let client = cluster.connect().with_timeout(Duration::from_millis(500))
            && let Ok(writer) = client.open_writer().await
            && let append = writer.append(encode_write(PageId::new(1, 0), 0, b"data"))
            && let Ok(Ok(appended)) = tokio::time::timeout(Duration::from_secs(1), append).await
            && let Ok(page) = client.get_page(PageId::new(1, 0), appended.end).await
        {
            assert!(page.unwrap().starts_with(b"data"), "{changes:?}");
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
        assert_no_panic(&cluster, format_args!("{changes:?}"));
        if let Err(error) = cluster.check_processes() {
            assert!(error.to_string().contains("error: "), "{changes:?}: {error}");
        }
    }
}

#[test]
fn durations_keep_their_documented_forms() {
    for (text, seconds) in [
        ("0", 0),
        (" 1h 30m ", 5400),
        ("1h30m", 5400),
        ("7 days", 604_800),
        ("1.5h", 5400),
        ("1000000µs", 1),
    ] {
        assert_eq!(parse_duration(text), Ok(Duration::from_secs(seconds)));
    }
    assert!(["", "1h 30", "h", "1001years"].iter().all(|text| parse_duration(text).is_err()));
}

#[test]
fn check_config_refuses_what_a_node_would_refuse_or_ignore() {
    let cluster = TestCluster::create(ClusterLayout::default(), |_| {});
    let template = serde_json::to_value(cluster.get_config()).unwrap();
    let get_value = |pointer| template.pointer(pointer).unwrap().clone();
    for (pointer, value, expected_text) in [
        ("/archive/retention", "0s".into(), "archive.retention is 0s"),
        ("/archive/upload_interval", "0s".into(), "archive.upload_interval is 0s"),
        ("/archive/url", "s3://".into(), "names no bucket"),
        ("/history", "18446744073709551615s 1000000000ns".into(), "not a duration"),
        ("/start_position", u64::MAX.into(), "start_position is"),
        ("/max_lease_lag", 0.into(), "max_lease_lag is 0"),
        ("/log_replica/0/metrics_address", "nonsense".into(), "is not HOST:PORT"),
        ("/log_replica/0/metrics_address", "0.0.0.0:9400".into(), "needs a [tls] table"),
        (
            "/log_replica/0/metrics_address",
            get_value("/page_server/0/metrics_address"),
            "same host",
        ),
        ("/log_replica/0/metrics_address", get_value("/log_replica/0/address"), "same host"),
        ("/log_replica/0/data_directory", get_value("/log_replica/1/data_directory"), "same host"),
        ("/page_server/0/memory_limit", "15EiB".into(), "above 1 PiB"),
    ] {
        let mut config = template.clone();
        *config.pointer_mut(pointer).unwrap() = value;
        write_config(&cluster, &config);
        cluster.run_command(&["check-config"]).expect_error(2, expected_text);
    }
}

#[test]
fn init_gives_the_nodes_of_one_machine_different_ports() {
    let directory = create_directory();
    let options = "init --no-archive --log-replicas localhost,127.0.0.1,127.0.0.1:7400 \
                   --page-servers 127.0.0.2,127.0.0.1:9401 --dir";
    let arguments: Vec<_> = options.split(' ').chain(directory.path().to_str()).collect();
    run_command(&arguments).expect_success();
    let config = ClusterConfig::load(&directory.path().join("cluster.toml")).unwrap();
    let addresses =
        config.list_nodes().flat_map(|node| [node.address, node.metrics_address.unwrap()]);
    let ports: std::collections::BTreeSet<_> =
        addresses.map(|address| address.rsplit(':').next()).collect();
    assert_eq!(ports.len(), 10, "{config:?}");
}
