//! A malformed or oversized frame, record or configuration file gets an error that names the cause,
//! and the cluster keeps serving.

use bytes::{BufMut, BytesMut};
use surgepage_client::{ClusterConfig, Endpoint, PageId};
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::frame::{Frame, FrameKind, WHOLE_REQUEST, encode_frame};
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::message::{GetPages, MAX_BATCH_BYTES};
use surgepage_protocol::{NodeId, ServiceError, WorkerId};
use surgepage_transport::{Connection, Connector};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::checked_load::CheckedLoad;
use crate::harness::{TIMEOUT, TestCluster, encode_write};

pub fn build_frame(kind: FrameKind, body: &[u8]) -> Vec<u8> {
    let mut output = BytesMut::new();
    encode_frame(&mut output, kind, 1, WHOLE_REQUEST, |output| output.put_slice(body));
    output.into()
}

pub async fn open_connection(config: &ClusterConfig, endpoint: Endpoint) -> Connection {
    let address = config.find_node(endpoint.get_node().unwrap()).unwrap().address;
    Connector::new(config).unwrap().connect(address, endpoint).await.unwrap()
}

/// Sends `bytes` and returns the error in the reply, if it is one.
pub async fn send_bytes(connection: &mut Connection, bytes: &[u8]) -> Option<ServiceError> {
    connection.sender.send(|output| output.put_slice(bytes));
    let frame = timeout(TIMEOUT, connection.reader.read_frame()).await.unwrap().unwrap();
    (frame.kind == FrameKind::Error).then(|| frame.parse_json().unwrap())
}

/// Returns the log leader and one worker.
pub async fn list_endpoints(cluster: &TestCluster) -> [Endpoint; 2] {
    let NodeId::LogReplica(leader) = cluster.find_leader().await else { unreachable!() };
    [Endpoint::LogReplica(leader), Endpoint::Worker(WorkerId::default())]
}

#[tokio::test]
async fn invalid_frames_are_refused_with_their_cause() {
    let cluster = TestCluster::start().await;
    let load = CheckedLoad::start(cluster.connect());
    let overwrite = |offset: usize, bytes: &[u8]| {
        let mut frame = build_frame(FrameKind::Control, b"{}");
        frame[offset..][..bytes.len()].copy_from_slice(bytes);
        frame
    };
    let both @ [leader, worker] = &list_endpoints(&cluster).await;
    let cases: [(&[Endpoint], Vec<u8>, &str); 12] = [
        (both, overwrite(20, b"[]"), "checksum"),
        (both, overwrite(4, &[0xff; 4]), "4294967295 bytes, above the limit"),
        (
            both,
            build_frame(FrameKind::Control, &vec![0; 65 << 20]),
            "68157440 bytes, above the limit",
        ),
        (both, overwrite(16, &[200]), "frame kind 200"),
        (both, build_frame(FrameKind::Page, b""), "Page frame"),
        (both, build_frame(FrameKind::Control, b"{"), "JSON"),
        (
            both,
            build_frame(
                FrameKind::Control,
                &[br#"{"params":"#.to_vec(), vec![b'['; 15_000]].concat(),
            ),
            "recursion limit",
        ),
        (both, build_frame(FrameKind::Control, br#"{"method":"fly","params":{}}"#), "fly"),
        (&[*leader], build_frame(FrameKind::Append, &[0; 5]), "truncated"),
        (
            &[*leader],
            build_frame(FrameKind::Append, &vec![0; MAX_BATCH_BYTES + 25]),
            "20971521 bytes",
        ),
        (&[*worker], build_frame(FrameKind::GetPages, &[0; 21]), "page ids"),
        (&[*worker], build_frame(FrameKind::GetPages, &[0; 12 + 257 * 20]), "1 to 256 page ids"),
    ];
    for (endpoints, bytes, expected_text) in cases {
        for &endpoint in endpoints {
            let mut connection = open_connection(cluster.get_config(), endpoint).await;
            let error = send_bytes(&mut connection, &bytes).await.unwrap().to_string();
            assert!(
                error.contains(expected_text),
                "{endpoint}: expected {expected_text:?} in {error:?}"
            );
        }
    }
    load.finish().await;
}

#[tokio::test]
async fn invalid_preambles_are_refused_with_their_cause() {
    let cluster = TestCluster::start().await;
    let cases: [(&[u8], &str); 3] = [
        (b"GET / HTTP/1.1\r\n", "magic"),
        (b"SURGEPAG\x07\0\x09\0", "protocol versions 7..=9"),
        (b"SURGEPAG\x01\0\x09\0\x01\0", "does not belong to cluster 00000000-"),
    ];
    for node in cluster.get_config().list_nodes() {
        for (prefix, expected_text) in cases {
            let mut socket = TcpStream::connect(node.address).await.unwrap();
            socket.write_all(&[prefix, &[0; 36]].concat()[..36]).await.unwrap();
            let mut reply = Vec::new();
            socket.read_to_end(&mut reply).await.unwrap();
            let frame = Frame::decode(&mut reply[..].into(), reply.len()).unwrap().unwrap();
            let error = frame.parse_json::<ServiceError>().unwrap().to_string();
            assert!(error.contains(expected_text), "expected {expected_text:?} in {error:?}");
        }
    }
    CheckedLoad::start(cluster.connect()).finish().await;
}

#[tokio::test]
async fn invalid_record_refuses_its_whole_batch() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect();
    let valid = encode_write(PageId::new(1, 0), 0, b"data");
    let corrupt_second_record = |offset: usize, byte| {
        let mut batch = valid.repeat(2);
        batch[valid.len() + offset] = byte;
        batch
    };
    let cases = [
        (Vec::new(), "0 bytes"),
        (vec![0; MAX_BATCH_BYTES + 1], "20971521 bytes"),
        (valid[..10].to_vec(), "header"),
        (corrupt_second_record(0, 200), "offset 29: length 200"),
        (corrupt_second_record(22, 99), "opcode 99"),
        (corrupt_second_record(24, 32), "end offset is 8196"),
    ];
    for (batch, expected_text) in cases {
        let error =
            client.open_writer().await.unwrap().append(batch).await.unwrap_err().to_string();
        assert!(error.contains(expected_text), "expected {expected_text:?} in {error:?}");
    }
    assert_eq!(client.get_saved_position().await.unwrap().0, 0);
    CheckedLoad::start(client).finish().await;
}

#[tokio::test]
async fn client_that_never_reads_costs_bounded_memory() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect();
    let page_id = PageId::new(1, 0);
    let position = client
        .open_writer()
        .await
        .unwrap()
        .append(encode_write(page_id, 0, b"a"))
        .await
        .unwrap()
        .end;
    // The replies to either flood would take about 4 GB.
    let mut page_request = BytesMut::new();
    GetPages {
        position,
        epoch: ANY_EPOCH,
        wait_timeout: TIMEOUT,
        page_ids: &[page_id.to_bytes(); 256],
    }
    .encode(&mut page_request, 1);
    let map_request = build_frame(FrameKind::Control, br#"{"method":"get_shard_map","params":{}}"#);
    let floods = [map_request.repeat(16_000), page_request.repeat(2000)];
    let mut connections = Vec::new();
    for (endpoint, flood) in list_endpoints(&cluster).await.into_iter().zip(floods) {
        let connection =
            connections.push_mut(open_connection(cluster.get_config(), endpoint).await);
        connection.sender.send(|output| output.put_slice(&flood));
    }
    let load = CheckedLoad::start(client.clone());
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    load.finish().await;
    let status = client.get_cluster_status().await;
    let replicas = status.log_replicas.into_iter().map(|replica| replica.status.unwrap().process);
    for usage in
        replicas.chain(status.page_servers.into_iter().map(|server| server.status.unwrap().process))
    {
        assert!(usage.peak_memory_bytes < 256 << 20, "{usage:?}");
    }
}

#[test]
fn invalid_configuration_files_are_refused_with_their_cause() {
    let cluster = TestCluster::create(ClusterLayout::default(), |_| {});
    let path = cluster.get_config_path();
    let valid_text = std::fs::read_to_string(&path).unwrap();
    let cases = [
        (format!("\nhistroy = 1\n{valid_text}"), "line 2"),
        (format!("histroy = 1\n{valid_text}"), "unknown field `histroy`"),
        (valid_text.replace("history = \"1m\"", "history = \"soon\""), "soon"),
        (valid_text.replace("copies = 2", "copies = 3"), "copies is 3"),
        (valid_text.replace("\nid = 1", "\nid = 0"), "id 0 appears twice"),
        (valid_text.replace("127.0.0.1:", "127.0.0.1;"), "is not HOST:PORT"),
        (valid_text.replace("\"native\"", "\"oracle\""), "record_format \"oracle\""),
        (valid_text.replace("\"feedback\"", "\"magic\""), "magic"),
        (format!("a = {}", "[".repeat(100_000)), "recurs"),
        ("#".repeat(20 << 20), "above the limit"),
        (String::new(), "cluster_id is required"),
    ];
    for (text, expected_text) in cases {
        std::fs::write(&path, text).unwrap();
        cluster.run_command(&["check-config"]).expect_error(2, expected_text);
        cluster.run_command(&["page-server", "--id", "0"]).expect_error(2, expected_text);
    }
    // This case starts no node, because its address is not on this machine.
    std::fs::write(&path, valid_text.replace("127.0.0.1", "node.invalid")).unwrap();
    cluster.run_command(&["check-config"]).expect_error(2, "needs a [tls] table");

    std::fs::write(&path, format!("\u{feff}{}", valid_text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(&ClusterConfig::load(&path).unwrap(), cluster.get_config());
}
