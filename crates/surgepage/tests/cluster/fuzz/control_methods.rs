//! Every control method.

use std::time::Duration;

use fastrand::Rng;
use serde_json::{Value, json};
use surgepage_client::{Client, PageId};
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::control::clients::ClientCounters;
use surgepage_protocol::control::role::{Role, list_methods};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::shard::ShardMap;
use tokio::time::{sleep, timeout};

use super::{assert_no_panic, generate_mutations, get_seeds};
use crate::harness::{TIMEOUT, TestCluster, encode_write};
use crate::invalid_input::{build_frame, list_endpoints, open_connection};
use crate::page_history::PageHistory;

/// Returns valid parameters of `method`.
fn list_templates(method: &str, map: &ShardMap) -> Vec<Value> {
    let (server, epoch) = (&map.servers[0], map.epoch);
    let holder = json!({"description": "test", "request_key": 1, "idle_timeout_micros": 1_000_000});
    let template = match method {
        "open_writer" => {
            return [false, true]
                .map(|is_exclusive| json!({"is_exclusive": is_exclusive, "holder": holder}))
                .into();
        }
        "report_writer_partition" => json!({"leader": 0, "client_id": 1}),
        "forward_to_leader" | "report_worker_partition" => json!({"leader": 0}),
        "cancel_open_writer" => json!({"request_key": 1}),
        "close_writer" | "renew_writer" | "revoke_writer" => json!({"writer": 1}),
        "subscribe" => json!({"start": 0, "shards": [0, 1], "origin": {"epoch": epoch, "term": 1}}),
        "acquire_lease" => {
            let build_request = |lease| json!({"lease": lease, "position": 0, "duration": "1s", "tag": 1, "holder": holder});
            return [None, Some(1)].map(build_request).into();
        }
        "release_lease" | "revoke_lease" => json!({"lease": 1}),
        "acknowledge_frames" => json!({"subscription_id": 1, "byte_count": 1}),
        "enable_multiplexing" | "list_clients" | "start_store_comparison" => json!({}),
        "report_client" => {
            let counters = ClientCounters { pages_read: 1, ..ClientCounters::default() };
            json!({"name": "test", "reporter_id": 1, "interval_micros": 1, "counters": counters, "slow_server": 0})
        }
        "limit_client" => {
            json!({"name": "writer", "limit": {"write_bytes_per_second": 1, "read_pages_per_second": 1}})
        }
        "open_relay" => json!({"replica": 1}),
        "read_metadata_object" => json!({"name": "chunks/1"}),
        "set_metadata" => json!({
            "writer": 1, "sequence": 1, "state": {"value": "", "objects": ["a"], "log_start": 0},
            "snapshots": [{"name": "a", "objects": ["a"], "replay_start": 0, "value": ""}],
        }),
        "report_node" | "report_read_node" => {
            let duration = json!({"secs": 1, "nanos": 1});
            let state = json!({
                "name": "a", "address": "a", "role": "read_node", "position": 1, "hang_duration": duration,
                "writer": 1, "candidacy": {"priority": 1, "failover_after": duration, "failure": "a"},
            });
            json!({"id": 1, "state": state, "resignation": {"writer": 1, "has_crashed": true}})
        }
        "list_nodes" => json!({}),
        "join_feed" => json!({"feed": 1, "member": 1, "failed_parent": 2}),
        "switchover" => json!({"name": "a", "replaced_writer": 1}),
        "set_hot_pages" => json!({"writer": 1, "value": "a"}),
        "fetch_entry" => json!({"index": 1}),
        "verify_entries" => json!({"after_index": 0}),
        "compute_log_checksum" => json!({"start": 0, "end": 1}),
        "confirm_append" => {
            json!({"position": 1, "epoch": epoch, "batch": {"writer": 1, "sequence": 1}})
        }
        "announce_batch" => json!({"writer": 1, "batch": "0400"}),
        "declare_log_tail" => json!({"writer": 1, "position": 0, "state": [0, 0, 0, 0]}),
        "attest_disks" => json!({"incarnations": {"0": 1}}),
        "create_log" => json!({"incarnation": 1}),
        "discard_tail" => {
            json!({"checked_end": {"term": 1, "index": 1, "position": 1}, "position": 0})
        }
        "join_recovery" => json!({"highest_term": 1}),
        // A valid move would take a replica out of the cluster.
        "move_replica" => json!({"replica": 9, "address": server.address, "previous_version": 7}),
        "share_log_view" | "announce_replica_moves" => {
            let moves = json!([{"id": 9, "address": server.address, "version": 0}]);
            json!({"sender": 1, "view": {"moved_replicas": moves}, "moved_replicas": moves})
        }
        "offer_shard_map" => json!({"map": map}),
        "inject_fault" => json!({"fault": {"slow_disk": {"delay_micros": 1}}, "duration": "1s"}),
        "get_file_size" => {
            json!({"file": PageId::new(1, 0).file, "position": 1, "epoch": epoch, "shard_map_version": 1})
        }
        "find_indexed_pages" => json!({"page_ids": [PageId::new(1, 0)]}),
        "list_pages" => json!({"shard": 0, "position": 1, "epoch": epoch, "cursor": 0}),
        "report_progress" => json!({
            "worker": map.shards[0].serving[0], "is_serving": true, "received": 1, "checkpointed": 1,
            "applied": 1, "shard_map_version": 1, "loading_shard_count": 0, "oldest_readable": 0,
            "limits": [{"resource": "memory", "position_limit": 1 << 30, "window_bytes": 1 << 20}],
            "saved": 1, "epoch": epoch, "scarce_resource": "memory", "is_diverged": false,
            "has_truncation_reserve": false,
        }),
        "change_overrides" => {
            let settings = [json!({"max_apply_lag": 1 << 30}), json!({"max_replay_share": 0.5})];
            return settings
                .map(|setting| json!({"set": {"setting": setting, "duration": "1s"}}))
                .into();
        }
        "probe_node" => json!({"replicas": [0, 1]}),
        "change_servers" => {
            return vec![json!({"add": server}), json!({"drain": 0}), json!({"remove": 0})];
        }
        "accept_forwarding" | "force_trust" | "list_leases" | "list_writers" | "unsubscribe"
        | "watch_load" => json!({}),
        _ if method.starts_with("get_") => json!({}),
        _ => panic!("the method {method} has no template"),
    };
    vec![template]
}

/// Returns whether `params` give another address to a replica of the cluster.
fn moves_existing_replica(method: &str, params: &Value) -> bool {
    let pointer = match method {
        "move_replica" => "/replica",
        "share_log_view" => "/view/moved_replicas/0/id",
        "announce_replica_moves" => "/moved_replicas/0/id",
        _ => return false,
    };
    let replica_count = ClusterLayout::default().log_replica_count.into();
    params.pointer(pointer).and_then(Value::as_u64).is_some_and(|id| id < replica_count)
}

/// Sends `calls` to the leader and to a worker.
async fn send_calls(cluster: &TestCluster, client: &Client, calls: &[String]) {
    let writer = client.with_timeout(Duration::from_secs(1)).open_exclusive_writer().await;
    for endpoint in list_endpoints(cluster).await {
        let mut connection = open_connection(cluster.get_config(), endpoint).await;
        for call in calls {
            connection.sender.send_now(&build_frame(FrameKind::Control, call.as_bytes()));
            // Some requests wait, and some have many replies.
            if let Ok(Err(_)) =
                timeout(Duration::from_millis(20), connection.reader.read_frame()).await
            {
                assert_no_panic(cluster, call);
                connection = open_connection(cluster.get_config(), endpoint).await;
            }
            // The leader computes with most values only when it admits an append.
            if let Ok(writer) = &writer {
                let append = writer.append(encode_write(PageId::new(2, 0), 0, b"data"));
                let _ = timeout(Duration::from_millis(2), append).await;
            }
        }
    }
}

/// Sends the mutations of every method that needs one of `roles` to the leader and to a worker,
/// except those that move a replica, because the log may rightly have no leader after them.
/// Returns those, and then the others.
async fn send_mutations(
    cluster: &TestCluster,
    roles: &[Role],
    random: &mut Rng,
) -> [Vec<String>; 2] {
    let (client, mut move_calls, mut sent_calls) = (cluster.connect(), Vec::new(), Vec::new());
    let map = client.get_shard_map().await.unwrap();
    let mut methods: Vec<_> =
        list_methods().filter(|access| roles.contains(&access.1)).map(|access| access.0).collect();
    // A forced recovery uses the offered shard map.
    methods.sort_by_key(|method| (*method == "force_trust", *method));
    for method in methods {
        let templates = list_templates(method, &map);
        let mut mutations: Vec<_> = templates
            .iter()
            .flat_map(|template| generate_mutations(template, 100, random))
            .collect();
        mutations.dedup();
        random.shuffle(&mut mutations);
        let encode_call = |params| json!({"method": method, "params": params}).to_string();
        let moves = mutations.extract_if(.., |params| moves_existing_replica(method, params));
        move_calls.extend(moves.map(encode_call));
        let calls = Vec::from_iter(mutations.into_iter().map(encode_call));
        send_calls(cluster, &client, &calls).await;
        assert_no_panic(cluster, method);
        sent_calls.extend(calls);
    }
    [move_calls, sent_calls]
}

async fn start_cluster() -> TestCluster {
    TestCluster::start_with(ClusterLayout::default(), |config| {
        (config.shard_count, config.enable_test_features) = (4, false);
    })
    .await
}

#[tokio::test]
async fn no_control_request_crashes_a_node() {
    for seed in get_seeds() {
        let cluster = start_cluster().await;
        let (client, mut history) = (cluster.connect(), PageHistory::new());
        history.append_records(&client.open_writer().await.unwrap(), 100_000).await;
        let mut random = Rng::with_seed(seed);
        send_mutations(&cluster, &[Role::Reader, Role::Writer], &mut random).await;
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        let writer = client.open_exclusive_writer().await.unwrap();
        let end = writer.append(encode_write(PageId::new(2, 0), 0, b"data")).await.unwrap().end;
        history.assert_copy_matches(&client, end, history.end).await;

        // These roles may stop the service, but not crash a node.
        let [move_calls, other_calls] =
            send_mutations(&cluster, &[Role::Node, Role::Admin], &mut random).await;
        assert!(!move_calls.is_empty());
        // After the other methods, the first cluster may refuse every move. In a new one, those
        // methods follow the moves, on the replica that led before them.
        for (cluster, later_calls) in [(cluster, vec![]), (start_cluster().await, other_calls)] {
            let calls = [move_calls.clone(), later_calls].concat();
            send_calls(&cluster, &cluster.connect(), &calls).await;
            sleep(Duration::from_millis(500)).await;
            assert_no_panic(&cluster, format_args!("seed {seed}"));
            cluster.check_processes().unwrap();
        }
    }
}
